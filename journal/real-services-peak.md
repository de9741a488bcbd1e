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

## After (7efb98bc)

Each of three series had a fresh machine with 32 AMD EPYC cores that ran nothing else, and its data on the disk. 8636c883 has no `--services real`, so the comparison is with f9a7ff99.
*Wait* is the time for which the virtual CPUs waited for the hypervisor, summed over the CPUs; * marks a figure that covers two runs. No run had a violation, a gap or a takeover without a fault.

**The shared machine exaggerated the first table.** Here f9a7ff99 carries a scale of 0.1, and its wrappers delayed production by seconds only in runs with much wait.

### The servers alone

| Scale | Write latency, p50 / p99 | Completed | Wait, s |
|---|---|---|---|
| 0.1 | 3.8 / 29 | At least 99% | 52* |
| **0.15** | 3.7 / 52 | At least 99% | 5* |
| 0.25 | 7.4 / 11,133 | 54% | 112* |
| 0.4 | 4,645 / 11,534 | 32% | 112* |

On the disk they carry 0.15, and on tmpfs they had carried 0.25. Cores were idle at 0.25 and 0.4. Which server or which of the load's pools of 32 connections sets that limit was not measured.

### The loss window

Cold, at 0.1: 400 objects, 12,000 transactions and 30,000 messages a second. The commits alternated. Each run of 7efb98bc restored and checked the newest cut twice, and two random cuts.

| Commit | Wait, s | Window, p50 / p99 / maximum | Write latency, p50 / p99 | Cores of agents + coordinators + standbys | Cores of the load |
|---|---|---|---|---|---|
| f9a7ff99 | 52* | 193 / 517 / 680 | 46 / 2,161 | 2.0 + 0.5 + 1.2 | 5.5 |
| **7efb98bc** | 7 | 155 / **233** / 302 | 4.3 / 27 | 1.6 + 0.4 + 1.1 | 4.7 |
| f9a7ff99 | 5* | 161 / 267 / 373 | 5.5 / 44 | 1.9 + 0.4 + 1.1 | 5.2 |
| **7efb98bc** | 4 | 155 / **222** / 261 | 4.4 / 23 | 1.7 + 0.5 + 1.1 | 4.9 |
| f9a7ff99 | 2 | 158 / 245 / 325 | 5.1 / 45 | 1.9 + 0.4 + 1.1 | 5.1 |
| **7efb98bc** | 49 | 170 / **444** / 545 | 6.9 / 161 | 1.8 + 0.5 + 1.2 | 4.9 |

Each commit met 278 ms in two of three runs. The ranges overlap, so these runs show no gain; between the runs with little wait it is 12 to 45 ms.
It would be the sum of the changes to the wrappers and the three connectors, whose own entries have their separate effects. The closure protocol is unchanged.

Single runs of 7efb98bc, without restores:

| Scale | Wait, s | Window, p50 / p99 / maximum | Write latency, p50 / p99 |
|---|---|---|---|
| 0.025, cold | 7* | 144 / 209 / 236 | 3.1 / 9.7 |
| 0.05, cold | 7* | 148 / 215 / 256 | 3.5 / 24 |
| 0.05, cold, `--epoch-interval 50ms` | 103* | 107 / 149 / 191 | 4.0 / 18 |
| 0.1, cold | 103* | 173 / 447 / 664 | 8.5 / 319 |
| 0.1, warm | 21 | 149 / 220 / 274 | 4.4 / 34 |
| **0.15, cold** | 32 | 236 / **930 / 1,115** | 28 / 4,428; 80% completed |
| 0.2, warm | 71 | 162 / 288 / 350 | 13 / 17,842; 47% completed |

Epochs of 50 ms gain 66 ms for 0.9 more cores in the backup. They also lower the limit to 89 ms, so the default was left alone.

### Where the time goes

The first and the third run at 0.1, in ms since the epoch ended.

| Until | Half, p50 / p99 | The last, p50 / p99 | Mean duration | The last in the third run | Activity |
|---|---|---|---|---|---|
| The epoch is announced | 3 / 14 | 4 / 17 | 4 | 4 / 42 | Waiting for Raft |
| The closure starts | 3 / 13 | 3 / 13 | 0 | 3 / 125 | Waiting for the previous closure |
| Kafka's offset commits are observed | 6 / 29 | 6 / 29 | 4 | 8 / 130 | Waiting for the broker |
| The first proposal | 17 / 55 | 20 / 62 | 11 | 26 / 201 | Waiting for the servers, and scanning tokens |
| The cut is closed | 22 / 66 | 22 / 66 | 6 | 31 / 257 | Waiting for the other sources and for further rounds |
| The marker is journaled | 26 / 74 | 27 / 79 | 4 | 36 / 280 | Waiting for Raft |
| The delta is encoded | 34 / 85 | 38 / 91 | 7 | 48 / 333 | Computing |
| A standby has it | 99 / 161 | 102 / 162 | 62 | 113 / 406 | 40 of delay, 22 of sending |
| Two have stored it | 105 / 166 | 106 / 168 | 6 | 117 / 425 | Sending 4, disk 2 |
| The cut is saved | 109 / 171 | 109 / 171 | 6 | 123 / 432 | Waiting for the other sources, then disk |

Of the 110 ms, 40 are the link's delay, 26 sending, 7 computing, 2 disk, 24 waiting for other nodes or the broker, and 11 the proposal, which was not split further.
In the slow run every phase is longer, and so is production's write latency. The closure takes over 100 ms there, so the next one queues, which adds 125 ms at p99.

### Faults

One kill of each, warm. The worst window in ms; the target is 600.

| Run | Wait, s | PostgreSQL agent | Kafka agent | S3 agent | Leader | Standby |
|---|---|---|---|---|---|---|
| 0.1, spares, 7efb98bc | 13 | 1,067 | 978 | 1,048 | 341 | 391 |
| | 2 | 878 | 669 | 1,017 | 318 | 300 |
| | 2 | 1,012 | 756 | 850 | 255 | 332 |
| 0.02, replicas and candidates, 7efb98bc | 8 | 539 | 453 | 668 | 315 | 333 |
| 0.1, spares, f9a7ff99; not comparable, 16% completed | 1,027 | 2,363 | 3,397 | 7,125 | 1,053 | 1,068 |

## What stands in the way

| Miss | Measured obstacle |
|---|---|
| Three of three runs at 0.1 | The two misses of this build had 49 and 103* s of wait, and its three passes 4 to 21. Closures do not overlap, so one that exceeds the epoch also delays the next |
| The servers' own limit, 0.15 | With the wrappers, production itself falls behind. At 0.1 they raise PostgreSQL from 3.9 to 6.2 cores, and the load from 2.5 to 4.8. MinIO, which also serves the agent's downloads, rises from 1.1 to 1.7 |
| 600 ms after the loss of an agent | The successor's first closure runs in cold code, and its backlog then crosses the link; see [cold-takeover.md](cold-takeover.md) |
| The limit of 139 ms | The closure and its two commits take 27 ms, and encoding and sending the delta after its marker 33 |

## Not built

The gains are estimates from the table.

- **Shipping PostgreSQL's and S3's bytes before the marker,** 10 to 15 ms. Each needs a further commit or marker node within the epoch.
- **Observing Kafka's commits during the proposals,** 3 ms. Any new commit would repeat the proposals.
- **Overlapping closures.** They would save nothing in the quiet runs, and at most 125 of the 166 ms by which the slow run missed. Kafka and S3 need the previous marker to be final.
