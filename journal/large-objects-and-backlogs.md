# Large objects and backlogs on real services

Question: does a burst of large objects, and the backlog of a link outage of five minutes, fill the link, and how many bytes does it read from production?

## Method

[measure_backlog.py](repro/backlog/measure_backlog.py) runs `bench --services real` with a new seed, on one machine with 32 cores (AMD EPYC) and an emulated link of 80 ms.
Its workloads are beside it. It reads MinIO's counter of sent bytes, each agent's `rchar` and CPU time, and the live heaps from class histograms. Two or three clusters shared the
machine, on the cores given. The data was on tmpfs, except that of `outage`. Each row is one run, and the versions did not alternate.

`full-burst` has the 10 GB in 60 s of `workloads/burst.toml`, but 100 payments a second instead of 2,000, and a link of 1,000 Mbit/s, which leaves the objects the same capacity.

## A burst of 10 GB

| Version | Cores | Worst window, s | Bound, s | Ratio (target 1.1) | Link busy | Bytes from MinIO for each byte (target 1.2) |
|---|---|---|---|---|---|---|
| f9a7ff99 | 18 | 65.7, still growing at the end | About 22 | Over 3 | 37% | 2.8 for each shipped byte |
| Spool, on a thread of its own | 18 | 26.4 | 21.9 | 1.21 | 95.8% | 1.08 |
| b5549fc8: also reads chunks while records are read. Two other clusters were starting | 16 | 28.5 | 21.8 | 1.31 | 93.3% | 1.09 |
| b5549fc8 | 16 | 24.7 | 22.1 | 1.12 | 98.0% | 1.07 |

These runs had no restore. A burst of 0.8 GB with the spool was restored twice and read back, without a violation.

**The ratio misses its target.** In the run with 1.31, the link carried about 55 MB/s of 125 in the burst's first 5 s, while the agent used 1.3 to 2.7 cores, against 1.2 later.
That is probably the compiler. The bound also lets a sender start with an upload's first byte, but S3 serves an object only once it is complete; that share was not measured.

| Option for the second and third read | Result |
|---|---|
| Ship the chunks during the download, and the record after it | Not built. It needs no disk and starts earlier. But S3's checksum covers only the whole object, and a standby never replaces a chunk, so one wrong chunk would spoil the delta for ever (rule 17) |
| Keep the content in the heap | Not built: the heap has 400 MB, and objects have any size |
| Keep only a CRC32C of each chunk | Two reads. It is the fallback without disk space, in ranges of 4 MiB |
| Checksums and an unlinked temporary file | **Chosen** |

The chunks are read on their own thread, because a closure round would otherwise stop the link for as long as it waits for a server.
The remaining 7 to 9% are listings and, probably, what the server has sent when `downloadNewest` aborts the request for a large object.

## A link outage of five minutes

Each source has 3,000 deltas. The share of the link is the backlog's bytes, with those that arrive meanwhile, over the link's capacity until the backup is no longer behind.
No run had a reseed or a violation, and each restored its newest cut and one from the middle of the outage.

| Workload | Version | Cores | Drained in, s | Share of the link (target 90%) | Bytes from MinIO for each byte |
|---|---|---|---|---|---|
| `outage`: 30 payments a second, 400 Mbit/s | f9a7ff99 | 7 | 11.5 | 64% | 2.0 |
| | Read-ahead of S3 | 7 | 8.6 | 82% | 2.0 |
| | b5549fc8, with the changes of the Kafka and PostgreSQL readers and of `ValueCache` | 16, shared | About 8.2, interpolated; 12.6 with a later window of 381 ms | About 89% | 1.05 |
| `heavy-outage`: 200 a second, 1,400 Mbit/s | b5549fc8 | 16, shared | 35.6 | 50% | 1.02 |

| Live heap in `heavy-outage`, MB | At 30 s | At 160 s | At 290 s |
|---|---|---|---|
| PostgreSQL's agent | 35 | 39 | 43 |
| Kafka's agent | 88 | 99 | 99 |
| S3's agent | 71 | 78 | 82 |
| A coordinator | 16 | 24 | 29 |

The coordinators grow until the bound of their markers, at [about 30 MB](kb1604-marker-backlog-heap.md).

**`heavy-outage` misses its target (KB2482).** One thread of each agent fetches, parses and compresses the backlog, and also runs the closures. Kafka's agent read about 95 MB/s
with 0.85 cores, and PostgreSQL's about 130 MB/s with 0.6. On an overloaded machine, 80 thread dumps during such a drain found Kafka's source thread in fetches (20), compression (16),
closures (12), other reading (15) or elsewhere (17). So no single step dominates, and the remedy is a pipeline as in `SnapshotReader`. It was not built.

In `outage`, the first second is mostly lost: the agents reconnect, and the election then verifies the former tail with fetches from every partition.

`large-deltas` (49 MB/s for 130 s without a link) exceeded the test server's `max_slot_wal_keep_size` of 4 GB, so PostgreSQL was seeded again, as documented. It measured no drain.

## Costs and leads

- A failed request restarts the session, which discards up to 512 MiB of spooled objects and 16 MiB of small ones.
- A single huge object is shipped only after its download, so its time adds to the link's.
- A blob that must be sent again after its release, because a standby has discarded its chunks, still takes two reads on the source thread.
- KB1031, KB1035 and KB1853 are unchanged. No run here had an absent source, a lost agent directory or oversized markers.
