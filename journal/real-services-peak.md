# The largest load on real services, on one machine

## Question for the 32-core machine

Which share of `peak.toml` do PostgreSQL, Kafka and MinIO carry without a backup? At that load, where does a cut spend its time, and what keeps the p99 loss window above 278 ms?
Eight shared cores cannot answer this: the servers and the load generator need more than that.

## Method

`crosscut bench --services real --workload workloads/peak.toml --scale X` with `CROSSCUT_TRACE=1` and a fresh seed; [measure-peak](repro/peak/measure-peak) makes the variants.
A scale of 0.05 is 200 objects, 6,000 transactions and 15,000 messages a second, on one PostgreSQL server, one broker and one MinIO node. The scale also applies to the link, which the load fills to about a third.
*Cold* is the unchanged workload, whose measurement starts 5 s after the first write. *Warm* has a ramp of 25 or 30 s first.

**The limit is 139 ms** for the p99 window: 100 ms of epoch and 40 ms one way, with every byte shipped before its marker, and no time for the closure or the standbys. The target is twice that.

## Before (f9a7ff99)

These runs had 16 cores of a 32-core virtual machine, whose other half ran other load tests, and their data was on tmpfs. Equal runs differ by a factor of two. Times are in ms.

| Scale | Backup | Write latency, p50 / p99 | Window, p50 / p99 / maximum |
|---|---|---|---|
| 0.1 (32 cores) | None | 2.4 / 14 | |
| 0.25 | None | 5.6 / 63 | |
| 0.35 | None | 3,285 / 17,613; 62% of the writes completed | |
| 0.02, cold | Yes | 3.3 / 49; 3.1 / 19 | 146 / 696 / 864; 145 / 273 / 371 |
| 0.05, cold | Yes | 5.2 / 807; 6.1 / 3,017; 9.7 / 298 | 178 / 1,341 / 1,612; 188 / 1,347 / 1,697; 216 / 897 / 1,083 |
| 0.05, warm | Yes | 4.0 / 53 | 155 / 307 / 400 |
| 0.1, cold | Yes | **10,183 / 24,412; 40% completed** | 342 / 3,301 / 3,579 |
| 0.02, cold, replicas | Yes | 25 / 702 | 447 / 4,170 / 4,445 |
| 0.05, cold, replicas | Yes | 2,279 / 27,050; 21% completed | No cut was saved after the first seconds |

What broke first was production: at 0.1, the threads of the client wrappers waited for the lock of their `DependencyContext`, and the Kafka producer for its buffer.

The first cold run at 0.05, in ms since the epoch ended. With three sources, 90% is the last one.

| Until | Half of the sources, p50 / p99 | The last, p50 / p99 | Mean duration | Activity |
|---|---|---|---|---|
| The epoch is announced | 4 / 93 | 5 / 129 | 11 | Waiting for Raft |
| The closure starts | 4 / 532 | 4 / 532 | 29 | Waiting for the previous closure |
| Kafka's offset commits are observed | 12 / 583 | 12 / 583 | 15 | Waiting for two requests in series |
| The first proposal | 26 / 804 | 32 / 842 | 29 | Waiting for the servers, and scanning tokens |
| The cut is closed | 36 / 1,012 | 36 / 1,012 | 29 | Waiting for the other sources and for further rounds |
| The marker is journaled | 41 / 1,099 | 42 / 1,101 | 11 | Waiting for Raft |
| The delta is encoded | 46 / 1,121 | 49 / 1,146 | 10 | Computing |
| A standby has it | 114 / 1,357 | 120 / 1,421 | 77 | 40 of delay, and sending |
| Two have stored it | 121 / 1,382 | 125 / 1,425 | 10 | Sending 8, disk 2 |
| The cut is saved | 130 / 1,473 | 130 / 1,473 | 19 | Waiting for the other sources, then disk |

Of the source threads' time at 0.1, by a wall-clock profiler:

| Agent | Busy | Waiting for its servers | Computing, or runnable |
|---|---|---|---|
| PostgreSQL | 26% | About 3 for the probe's commit | 8 for tokens, 11 for encoding |
| Kafka | 33% | 9 for the fetch, 6 for the observation | 7 for tokens, 6 for encoding |
| S3 | 48% | 13 for versions, 9 for downloads after the marker, 10 for the journal, 3 for the marker topic | The rest |

**Why the last cuts were last.** In cold runs they are all in the first 15 s. The compilers of the 15 JVMs then used 6 to 7 cores even at 0.02, and 13 to 17 threads waited for a core (`schedstat`).
Each closure covers the backlog of the previous one. In the warm run, the worst cuts coincided with a full collection of 156 ms in the Kafka agent, whose cache kept shipped batches, and with pauses of about 30 ms in the broker.

## Tried without a measurable gain

| Change | Result |
|---|---|
| Compiler threads at nice 19 in all JVMs of the backup and the load | p99 892 and 1,250 ms, against 1,347 and 897 (0.05, cold, alternating) |
| 16 MiB of tokens in a round, instead of 4 | 98 of 250 closures had a third round, against 94 (0.1, warm, one run each). It may matter above 40 MB/s of one source |
