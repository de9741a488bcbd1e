# The standby's write path, and the fsyncs on a cut's path

## The problem

At the peak, the three delta writers took 0.75 to 1.1 cores. Of 1,467 samples, 499 were in `pwrite`, of which about 220 allocated and
zeroed page cache, 197 in `fdatasync`, 77 in evicting pages, and about 200 in copying each frame through a CBOR encoder. Every 256 MB
the same thread also wrote a checkpoint, which is about ten fsyncs.

## Buffered against direct I/O

`LogBenchmark` in the tests of `core`, three alternating rounds on the 32-core machine while others used its disk:

| 1 MiB for each sync | MB/s | CPU seconds a GB | p99 of a batch, ms |
|---|---|---|---|
| Buffered, evicting all but the last 32 MiB | 355, 577, 475 | 1.61, 0.92, 0.91 | 21.3, 3.3, 7.9 |
| **Direct** | 834, 646, 693 | 0.40, 0.51, 0.43 | 2.3, 6.0, 6.1 |

| 600 bytes for each sync | Median, ms | p99, ms |
|---|---|---|
| Buffered | 0.18, 0.28, 0.35 | 0.44, 5.50, 5.28 |
| **Buffered, over zeros written earlier** (markers, Raft) | 0.10, 0.13, 0.21 | 0.59, 0.75, 1.99 |
| **Direct, over zeros written earlier** (watermarks) | 0.11, 0.12, 0.15 | 0.45, 1.77, 1.12 |

In the whole system the difference is small. Two adjacent runs of the peak on the idle machine had a p99 loss window of 181 ms
each, and the standbys took 2.46 cores buffered and 2.25 direct. That is within the spread: an earlier direct run, partly under a
profiler, had 212 ms and 2.82. Direct I/O stays for its CPU time. To get the other side, remove the `bypassCache` calls; buffered code is in 0e92fb3.

It has a cost. Repair, `follow` and the scrub now read recent frames from the device. With the test machine's read-ahead of 8 MiB, about
25 MB/s of scattered repair caused 175 MB/s of reads.

## Repair fed an overloaded disk

That repair was not even needed. With the burst on top of the peak, each write queue held 50 to 130 MB, so frames that had arrived
looked overdue, and were fetched again. A delta now counts as overdue only after the frames that were queued at that time are stored.
In the next run of `stragglers.toml` the counters showed no repair with up to 44 MB queued. Batches are at most 8 MiB, because a
watermark had waited 435 ms at the median behind one large batch.

## The 60 ms marker

A trace showed about one marker in 200 on each agent taking 60 to 136 ms. My first guess was the file system, because the journal
starts a new segment then, with a truncation on a mount with `discard`; a second was RocksDB's flush. I had designed larger
segments with a replay hint before I read the profile. The time was the first call of `posix_fadvise`, which initializes the JVM's
foreign-function linker. Small segments are no longer evicted, and a new segment is started right after a marker has been shipped.
The p99 of journaling a marker fell from 64 to 82 ms (four runs) to 11 ms (one run).

Reads of the service's log also stalled for 20 to 40 ms every three seconds, which is how often the service trims it. Whoever closes a
deleted file last frees its blocks, so the reader now closes a segment when it moves on. That cause is inferred, and the change was not measured alone.

## Other changes, and what did not help

- Frames of the open epoch wait for 1 MiB or 8 ms, and only a manifest starts a batch at once. With 4 MB and 25 ms the time from arrival
  to holding rose from about 6 to 9 ms, because the last batch grew.
- Checkpoints and deletions moved to the thread that writes bases.
- The agent reads its source 24, 48, 72, 86 and 96 ms into an epoch instead of every 20 ms, so little is left after the marker.

The last two were not measured alone. [latency-trace.patch](latency-trace.patch) has the trace.

## Two mistakes that only long runs showed

- **Sockets that moved between threads** saved half a core ([transport-cost.md](transport-cost.md)). With them, all three runs of `stragglers.toml` on
  another machine saved nothing for 23 to 30 s, which is about the acceptor's silence timeout. I could not reproduce the stall here and did not find
  the race. The change was reverted, and the stall has not appeared in three runs since, all on one machine.
- **One write of 1 MiB at a time** gets a small share of a slow device. In `burst.toml`, each standby fell to about 45 MB/s for ten seconds. A batch of up to 8 MiB is now
  one write. The next run had a slow phase of five seconds, in which the device's latency was six times the usual; the one after it, on an idle machine, had one of 35 s. So this change is not the cure, and its gain is not established.
