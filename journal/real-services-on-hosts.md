# Real services at the peak, on separate machines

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
