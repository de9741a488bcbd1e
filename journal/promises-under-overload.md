# Promises under overload, on real services

## Question for the 32-core machine

Do closure, confirmed waits, the reported age, the absence of false flags and recovery without an operator hold on replicated PostgreSQL, Kafka and MinIO,
at and above the load that the backup carries, while nodes fail? Eight shared cores cannot run the servers, 20 nodes and that load.

## Method

[run_overload.py](repro/overload/run_overload.py) starts PostgreSQL 15, Kafka, MinIO and the backup behind the link emulator (80 ms), with a fresh seed.
[cases.sh](repro/overload/cases.sh) has the named cases. Up to four runs shared 20 cores, at load averages of 20 to 90, so no figure here is a measurement of speed.
The load was at most about 2,000 requests or 15,000 messages a second, far below the brief's peak. Overload came from those cores, slow links and large values.

`RecordedLoad.java` sends skewed requests through the Java wrappers, and records each. One process shares a context; the other has one for each thread, and hands it over by a token.

| Service | Requests |
|---|---|
| PostgreSQL | Autocommit and explicit transactions, rollbacks, and reads of contended rows |
| Kafka | Bursts, commits, aborts, polls at both isolation levels, offset commits, and updates and tombstones of a compacted topic |
| S3 | Puts, overwrites of contended keys, multipart uploads, gets, listings and deletions |

After the load, production and one standby are stopped. The run restores the last cut, and a sample of those beside the longest pauses, after gaps, at the greatest ages, or with holds.
`record_checker.py` checks each for closure, whole transactions, aborted writes, duplicates, checksums, group offsets, confirmed waits, the age (within 250 ms, without objects),
`ended_at`, and writes that vanish. A run also fails if a node exits, a cut is flagged, an announced cut is not listed, or no cut has the whole load after a timeout.
Each run with over 500 writes ends by showing that the checker rejects a cut without every hundredth request.

## Finds

| Id | Trigger | Result | Rerun |
|---|---|---|---|
| KB2762 | One of three brokers is killed, and `__transaction_state` has one replica, which `doctor` accepted | Cuts lack acknowledged commits, the age is 11 s too low, and cuts are flagged without a loss. After a backlog of over 100,000 offsets, an unflagged cut has half a transaction | Each variant failed once at e6c2e450, and passed once at a35631e6. Run 4 has three replicas, and is the control |
| KB2763 | A bucket's agents restart while clients list, delete and complete uploads | 513 tracked writes count as untracked, because the backlog is read before the `VersionIndex` is loaded. Run 3 had 1,996 | The control passes. It still showed at ab787999, with 1,118. With the fix 43ab4e59, one run had 16 instead of the expected 1, for an unknown reason. It may also explain the 92 s without a cut in run 24 |
| KB2761 | A Kafka record of 100 to 200 MB that compresses to under 1 MB | Every agent of the source exits with `OutOfMemoryError`, at each start | Records of 50 to 100 MB pass. It passed at 1d06089f |

## Runs

Faults are kills, pauses and packet drops of 0.3 to 6 s, and erased directories, unless stated. *Passed* means that no check failed; untracked counts were checked only for KB2763.

| | Commit | Load | Faults | Greatest age, s | Restores | Result |
|---|---|---|---|---|---|---|
| 1 | e6c2e450 | 3 shards with replicas, 3 brokers, 114,000 requests | Agents, brokers, MinIO, a failover, the link for 18 s | 21 | 4 | Passed |
| 2 | e6c2e450 | Messages to 7 MB, rows to 10 MB, objects to 40 MB | Agents, the leader, one and two standbys | 18 | 2 | Passed |
| 3 | e6c2e450 | 4 contended keys, listings | Agents, the leader | 20 | 5 | Passed, but KB2763 |
| 4 | e6c2e450 | Bursts of 400 messages, many transactions | 10 faults of brokers, agents | 27 | 3 | Passed; 50 waits were `UNPROVEN` after repeated elections |
| 5 | e6c2e450 | `max_upload_s = 25`, a listing each second | 4 reseeds, an absence of 36 s | 55 | 4 | Passed |
| 6 | e6c2e450 | 1,000 partitions, 120,000 group offsets | The link for 60 s, a coordinator, a standby, an agent | 62 | 2 | Passed |
| 7 | e6c2e450 | 3 GB of WAL and base backups, a retention of 20 s | Drawn from agents, primaries, replicas, failovers, standbys, the leader and the link | 9 | 4 | Passed |
| 8 | e6c2e450 | 40% of the messages at 4 to 7.9 MB, on 200 Mbit/s | Drawn from agents, standbys, brokers and the link | 154 | 2 | Passed |
| 9 | e6c2e450 | Large tokens: 1,000 partitions and listings, on 20 Mbit/s | Drawn from agents, coordinators and MinIO | 83 | 3 | Passed, but 1,257 untracked objects |
| 10 | e6c2e450 | Objects of 0.5 to 12 MB, on 300 Mbit/s | Drawn from agents, MinIO, standbys and the link | 23 | 2 | Passed |
| 11 | e6c2e450 | `max_slot_wal_keep_size = 64MB` | An absence, and link outages that caused a seeding | 57 | 4 | Passed; one cut twice |
| 12 | e6c2e450 | 24 shards | Drawn from all roles | 13 | 3 | Passed |
| 13 | e6c2e450 | 100,000 random group offsets | Both Kafka agents for 60 s | 75 | 2 | Passed |
| 14 | e6c2e450 | 176,000 requests on 60 Mbit/s | Erased standbys and coordinators, a failover; then the link and a standby, during a backlog | 52 | 3 | Passed; one cut twice |
| 15 | e6c2e450 | `max_upload_s = 20`, a retention of 15 s | MinIO, the only broker, agents, erased nodes | 65 | 3 | The restores passed. The harness started one standby twice, and reported its exits |
| 16 | a35631e6 | Case `compaction`, with four compacted copies | Standbys, coordinators, the link, both agents | 7 | 5 | Passed |
| 17 | a35631e6 | 120,000 random group offsets, near the marker's limit | Coordinators, a standby, the link, for 20 to 40 s | 29 | 1 | Passed |
| 18 | 1d06089f | Case `faults` | Drawn from all | 36 | 7 | Passed; one cut twice |
| 19 | 1d06089f | Two replica groups | Moves of sources, agents, standbys, the leader | 2 | 5 | Passed |
| 20 | 1d06089f | 100,000 random group offsets | Drawn from coordinators, erased nodes and agents | 6 | 2 | Passed |
| 21 | 1d06089f | Four compacted copies, 3 brokers, a retention of 20 s | Drawn from standbys, the leader, erased nodes and the primary | 6 | 4 | Passed |
| 22 | 462f146f | 2 shards on 100 Mbit/s | Three reseeds among other faults; then the link and a standby, before another cut was saved | 99 | 3 | Passed |
| 23 | 462f146f | One compacted partition, of which no copy was completed | Both agents, a standby, the broker | 8 | 5 | Passed |
| 24 | ab787999 | 20 contended keys, listings | Agents, brokers, MinIO, coordinators | 92 | 4 | Passed, but KB2763, and no cut until 61 s after the load |

Five attempts have no result: three had errors in the harness, one exceeded the marker's documented limit of 1 MiB, and one was stopped because its backlog exceeded
`min.compaction.lag.ms`, which caused the documented seeding.

## Not checked

- B5 (write latency), the bound of 1 s in B4, and B9.
- The age of objects and of offset commits, a bucket's second age, and dependencies on a transactional record that a consumer has read.
- Power loss, full or damaged disks, `disk_limit_bytes`, clock errors, old disks, clones, asynchronous failovers, unclean elections, deposed leaders, and reads on replicas.
- Promotion, rebuilds, drills, the archive, upgrades, `SavedCutClient`, the Python wrappers, and the stand-ins.
- Restores while the backup runs, and every cut that was not restored: a run restores at most 7 of about 1,000.

## Leads

- A context that has imported a token with an S3 version gets `UNPROVEN` from `exportWaitToken()`, although Kafka is reachable. The message advises that same call. Most runs with waits had it a few times.
- `cuts list --limit 10000` took about 100 s for 1,800 cuts with markers near 1 MiB.
- Status says "the disk of bus is slow or stalled" for a busy Kafka or S3 agent, and "has not published its log where its agent reads it" for one that is starting.
- After a synchronous PostgreSQL failover, 399 of 660 cuts of run 1 had an untracked write, for 48 s. The likely cause is the carried positions of the former run.
- In run 24, a candidate replaced an S3 writer that had worked on its backlog for 26 s, and began that work again (KB2422).
- A marker of 4 MiB needs several Kafka clusters, and was not tried.

## Repeated on ae5572e2

One run of `cases.sh faults` with seed 435716 passed: 221 waits were confirmed, and six restored cuts of up to 1.7 million items had no violation and no flag. The greatest age was 41 s, and the backup was healthy 30 s after the load had ended.
