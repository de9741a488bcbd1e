# Restoring Kafka offsets

Applications store offsets in rows, so a restore that renumbers records breaks references that the cut had kept intact. A broker assigns offsets itself, and a restored log has unused ones:
before its start, and for compacted, aborted and undecided records and control records.

Rates are of three runs on one partition of one broker, on 32 cores at a load average of 20.

| Option | Result |
|---|---|
| Renumber, and map the groups | Breaks stored offsets. Kept as `preserve_offsets = false`, for a destination that grants no `Alter` on the cluster |
| Produce a batch with gaps in its offset deltas | The broker answers `INVALID_RECORD` |
| Replay the original transactions | 88, 157 and 217 transactions a second. It fills no gap of compaction, and shows aborted records again |
| Filler records in aborted transactions | The default isolation level, `read_uncommitted`, delivers them to applications. Not built |
| Write segment files, and format a cluster around them | Exact and bound by the disk, but it needs the brokers' disks and the controller's internal records, so no existing cluster could be a destination. Not built |
| Abort records through WriteTxnMarkers | 79,000, 118,000 and 143,000 offsets a second. With one record and one gap in turn, 845, 1,201 and 1,655 gaps a second. No consumer receives them. Chosen inside a log |
| Empty records, a million in a batch, and then DeleteRecords | 16.2, 16.5 and 18.1 million offsets a second. Chosen before the log's start |

WriteTxnMarkers is the request with which `kafka-transactions.sh` aborts a hanging transaction. The broker appends a control record even if the producer has no open transaction.

Whole restores of 64 partitions took 2.5 s for 361,650 plain records, and 4.6 s for 113,300 in transactions of 25.

## Staging

The backup's deltas come in cut order, and whether a record survives is known only at the end: a later trim, abort or missing commit removes it. A topic cannot take a record back. So the
restore stages the source on disk, where resuming, the digest and `--read-back` work as for any other, and the connector loads the final state. It costs disk space for one copy.

The destination is a separate file, not a key in `crosscut.toml`, so that a drill or a repeated command cannot write to the standby region's real cluster by default.

## Resuming

With preserved offsets, a partition's end looks like a perfect progress record. But if a client writes three records between two runs, the second would skip three of the cut's without
noticing. A repeated command therefore loads the unfinished topic anew. Within a run, every produce response must name the expected offset.

## Retention

Records keep their timestamps. A cut from 30 days ago, with seven days of retention, would be deleted at the broker's next check, minutes after a successful restore. Removing the limit would
fill the disks after an ordinary failover, so `retention.ms` is raised by the cut's age, and only if that exceeds an hour.
