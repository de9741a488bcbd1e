# Real services at the peak, on separate machines

**The backup does not carry the peak on 40 shards.** The servers alone do. At a quarter of the peak, 7efb98bc has a p99 window of 371 to 659 ms, against a
target of 278. At half of it, its closures [grow without a bound](kb2421-closure-falls-behind.md). No restored cut had a violation.
The code after 7efb98bc has the larger scan limit of the *variant* below, which carried half of the peak in one run.

## The question

Nobody had run PostgreSQL, Kafka and S3 near the peak. `bench --services real` has one PostgreSQL server, on loopback.

1. On one machine with 32 cores: do 42 sources work at all, at a modest rate?
2. On separate machines, because the servers alone need more than 32 cores: what load do 40 PostgreSQL servers, 64 Kafka
   partitions and MinIO carry without a backup? At that load, 80 ms from the standbys, is the p99 loss window below
   278 ms, and the worst one below 600 ms through the loss of an agent, a coordinator or a standby? Where does the time go?

## Method

The scripts are in [repro/hosts](repro/hosts). `run_host.py` runs on every host with the same arguments, and starts that host's roles.

**Load.** Payments arrive as a Poisson process, whatever the servers' latency, each in its own dependency context. One payment:

1. puts a receipt of 20 KB;
2. writes 30 rows of 300 bytes in three transactions, one after another, each on the shard of a merchant;
3. sends 75 messages of 200 bytes, each with a merchant as its key.

Merchants have a Zipf distribution over 100,000, so the busiest of 40 shards gets about a tenth of the rows. 4,000 payments a second are the
peak. Each run has new servers and a new seed. A load process drops a payment if 1,000 are running, and counts it as not completed.

**Window.** With `CROSSCUT_TRACE=1`, the leader logs when it proposes the epoch after a cut, and each standby logs when it has saved that cut. The
window at a moment is the time since that proposal for the newest cut that two standbys have saved, sampled each millisecond. That is an upper bound of the
loss window, because a closure reads the streams' ends later than the proposal. The hosts' clocks are compared before and after the load, with the fastest of 20 requests, which
assumes equal delays in both directions. The *age* is status's own bound, which needs no such assumption.

**Check.** A cut from within the load is restored into new servers, which are scanned with plain clients. The check compares each row, message
and receipt with the content that the seed gives, and requires each step's predecessor. It also compares the restored writes with the clients' acknowledgements, and reports the
oldest missing one. As a control, Kafka was restored from 20 cuts later than the rest: the check reported 115 violations.

## 42 sources on one machine

Single runs on 16 cores of a shared machine, with an emulated link. All three had too little CPU time: 28 to 36 runnable threads waited on average.

| Build | Shards | Payments/s | Window, p50 / p99 / max | Cores of the shards' agents | Restored cut |
|---|---|---|---|---|---|
| f9a7ff99 | 40 | 100 | 316 / 842 / 1,077 | 5.8 | Not checked: a port of the script was in use |
| 68a1eb84, with five kills | 40 | 100 | 391 / 2,631 / 3,233 | 5.5 | 9,373 payments, no violation |
| 68a1eb84 | 4 | 1,000 | 366 / 815 / 945 | 0.7 | 38,497 payments, no violation |

Nothing crashed or stalled. These runs showed:

- **An agent costs 0.14 cores at almost no load**, more than half of it on its event loop. The profile is flat: timers, the claims to six witnesses, and the standbys' acknowledgements.
- **The leader spent 48% of its samples in `CutCloser.advanceClosure`.** For every reply, that looked up each source's writer four times, and searched the
  participants once for each source. It now looks them up once. Deferring the step until all pending replies have been read would save more, but changes the order of events, and was not tried.
- **A slow closure makes candidates replace healthy writers.** After the leader's kill, its successor's first closure took 500 ms. Two of three candidates then took over, and
  the bucket's needed 1.0 s for its first delta.
- **MinIO on the disk carried 784 uploads a second** beside four shards, with 3 ms of CPU time for each. The disk was 82% busy. On tmpfs, it carried 1,000 with a median latency of 5 ms.
  So the peak needs several servers, and their data on tmpfs.

## Separate machines

34 virtual machines with 260 cores, in two sites with a round trip of 80 ms. Each has 8 cores, except the coordinators', which have 4.

| Role | Machines |
|---|---|
| Load | 5 |
| PostgreSQL 15: 40 servers, with fsync and without replicas | 5 |
| Kafka: 64 partitions with two replicas | 3 |
| MinIO, **on tmpfs, and as four servers with one bucket each** | 4 |
| The shards' agents; those of Kafka and the buckets | 5; 3 |
| Coordinators; standbys | 3; 3 |
| Restores and the report | 3 |

So there are 45 sources. **The machines were noisy.** In every run, some lost 3 to 6 of their 8 cores to the hypervisor, and which ones did changed. A transaction
took 7 ms here, and 3 ms on one machine. After the first four runs, the load moved to the machines that had lost the most. The clocks' offsets changed by up to 7 ms during a run, which is
interpolated. The reports were copied from the terminal; their files were not kept.

### The servers without a backup

Without wrappers, they completed **4,004 of 4,004 payments a second** for 20 s, on 23 cores with the clients. One run; times are p50 / p99 in ms.

| At the peak | Receipt | Transaction | 75 messages | Sent to Kafka |
|---|---|---|---|---|
| Without wrappers or backup | 17 / 797 | 7.8 / 83 | 139 / 335 | 66 MB/s |
| 7efb98bc, whose backup saved nothing | 16 / 190 | 12.2 / 299 | 219 / 532 | 107 MB/s |

The tokens add 63% to Kafka's bytes. These latencies are too noisy to test a limit of 1 ms.

### Raising the load

One run each, with 30 s of measurement. The rate rises linearly from a cold start. *Variant* is 7efb98bc with `MarkerProposer.MAX_SCAN_BYTES` at 32 MiB instead of 4.

| Build | Payments/s | Ramp, s | Candidates | Window, p50 / p99 / max | |
|---|---|---|---|---|---|
| f9a7ff99 | 4,000 | 30 | 45 | No new cut from second 5 of the ramp | Still stale 60 s after the load. The closure waited for the buckets |
| 7efb98bc | 4,000 | 30 | 45 | No new cut from second 9 | Likewise stale. Two buckets' agents [kept replacing each other](kb2422-takeovers-in-a-backlog.md) |
| 7efb98bc | 1,000 | 30 | 0 | 386 / 755 / 832 | Before the load moved |
| 7efb98bc | 4,000 | 60 | 0 | 49,594 / 64,294 / 64,593 | Above 1 s from about 2,400 payments/s |
| 7efb98bc | 2,000 | 36 | 0 | 13,780 / 19,424 / 19,596 | Above 1 s from about 1,200 payments/s |
| Variant | 2,000 | 36 | 0 | **263 / 756 / 957** | 72 MB/s compressed, on 11.2 cores |
| Variant | 4,000 | 50 | 0 | 22,996 / 31,302 / 31,601 | Samples stayed below 900 ms up to 3,600 payments/s. Two machines had swapped roles |

In the last two runs at 4,000, the clients completed only 3,758 and 3,687 payments a second, with a p99 of 4 to 5 s for a transaction. The probable cause is the driver's pool of
six connections for the busiest shard, on a load machine that lost 5 cores. No cut of these runs was restored.

### A quarter of the peak

1,000 payments a second: 30,000 rows, 75,000 messages and 1,000 uploads. Each run has 45 s of warm-up, 30 s of measurement, and then a fault every 8 s, which lasts 4 s. The busiest shard,
Kafka and one bucket have a candidate. The columns are in the order of the runs. A third run of f9a7ff99 was abandoned for lack of time.

| | Target | 7efb98bc | f9a7ff99 | 7efb98bc | f9a7ff99 | 7efb98bc |
|---|---|---|---|---|---|---|
| Window, p50 | | 237 | 209 | 207 | 198 | 245 |
| **Window, p99** | 278 | **371** | 373 | **375** | 356 | **659** |
| Window, maximum | 1,000 | 431 | 466 | 460 | 410 | 834 |
| Fault | | Kill | Kill | Kill | Kill | Pause |
| Worst window: a standby | 600 | 413 | 459 | 358 | 499 | **800** |
| The shard's agent | 600 | 518 | 1,090 | **1,377** | 682 | **784** |
| The leader | 600 | 417 | 626 | 467 | 533 | **700** |
| The bucket's agent | 600 | **823** | 897 | **766** | 718 | **1,109** |
| Kafka's agent | 600 | **718** | 733 | **659** | 790 | **1,040** |
| Worst window in the 4 s after a node's return | 600 | **744** | 495 | **669** | 426 | **765** |
| Latency of a receipt, p50 / p99 | | 7 / 46 | 7 / 42 | 8 / 55 | 6 / 58 | 5 / 37 |
| Of a transaction | | 7 / 43 | 6 / 40 | 8 / 56 | 8 / 64 | 11 / 98 |
| Of 75 messages | | 22 / 81 | 14 / 49 | 18 / 96 | 29 / 155 | 20 / 93 |
| Cores of the agents | | 7.8 | 7.7 | 7.9 | 7.8 | 7.9 |
| Of the coordinators | | 0.55 | 0.64 | 0.55 | 0.68 | 0.57 |
| Of the standbys | | 2.3 | 2.2 | 1.9 | 1.7 | 2.0 |
| MB/s on the link | | 38.5 | 39.4 | 37.8 | 37.9 | 38.7 |
| Most cores that a PostgreSQL machine lost | | 0.4 | 0.5 | 2.3 | 1.6 | 3.8 |
| Payments in the restored cut | | 99,557 | | 99,753 | | 100,313 |

**The two builds do not differ measurably in the steady state.** No cut was flagged, and only the first of each run was untracked, as after any seeding. The agents read 0.94 to 1.00 bytes from
Kafka and MinIO for each byte that the clients sent, in 7efb98bc.

The restored cuts were those after the last fault, with 7.6 GB each. They had no violation, although 44 to 52 payments were partly in each. Their oldest missing write was acknowledged 7 to 11 ms *after* the
end of the cut's epoch, so they were complete, and the window above is about that much too high. Six machines restored them in 24 to 30 s, without PostgreSQL's replay.

## Where the time goes

The first run of 7efb98bc at a quarter of the peak. Its p99 window is 371 ms. The limit is **139 ms**: 99% of an epoch of 100 ms, and 40 ms one way. Times are ms after the epoch's end, as p50 / p99 of 300 cuts.

| Phase | Half of the sources | 90% | The last | Which was last |
|---|---|---|---|---|
| The closure starts | | | 4 / 76 | It waits for the previous closure |
| Kafka's ends are observed | | | 11 / 83 | |
| First reply | 20 / 92 | 28 / 97 | 46 / 150 | A bucket, in 283 cuts |
| Closed, after 89 replies | | | 71 / 172 | |
| Marker journaled | 77 / 178 | 79 / 179 | 81 / 181 | A shard, in 292 |
| Delta encoded | 78 / 180 | 81 / 181 | 85 / 224 | Kafka, in 233 |
| Received by two standbys | 141 / 263 | 155 / 280 | 165 / 299 | A shard 138, Kafka 97, a bucket 65 |
| Stored on two | 152 / 275 | 165 / 300 | 174 / 300 | A bucket 113, Kafka 112, a shard 75 |
| Saved | | | 181 / 310 | |

| Machines | Busy cores of 8 | Lost to the hypervisor | Disk busy | Sending |
|---|---|---|---|---|
| The shards' agents | 1.3 to 1.9 | 0.1 to 0.8 | 0% | 8 MB/s in all |
| The other agents | 0.9 to 1.2 | 0.1 to 0.6 | 0% | 31 MB/s in all |
| Coordinators, of 4 cores | 0.3 to 0.6 | Up to 0.1 | 1% | |
| Standbys | 1.2 to 1.9 | 0.2 to 3.1 | 7 to 19% | 75 MB/s among them |

The machines mostly wait for each other.

| Miss | Obstacle |
|---|---|
| p99 of 278 ms | A closure takes about two rounds, and each waits for the slowest of 45 sources. The leader waited 34 / 90 ms for buckets and 20 / 55 for shards. Delivery to two standbys takes 80 ms instead of 40. One MinIO machine and one standby lost 3 cores each. In the run with 659 ms, three PostgreSQL machines lost 2.8 to 3.8 cores, and the wait for shards was 45 / 178 ms. Quiet machines were not available, so the backup's own share is unknown |
| 600 ms through a fault | Killing a standby or the leader meets it, but two windows of 669 and 744 ms, 3 s after their restarts, are unexplained. An agent's loss adds 280 to 450 ms to the steady p99 for Kafka and a bucket, and once 1 s for a shard. The takeover's phases were not traced here; its timeout grows with the closures' recent delays |
| The peak | [KB2421](kb2421-closure-falls-behind.md): the closure reads Kafka's tokens more slowly than they arrive |
