# The peak on one slow disk

## Problem

On one machine with one virtual disk, `peak.toml` had a p99 window of 2 to 17 s at 85b82432. The first guess was the number of bytes: 715 MB/s, where one
source copy and two standby copies are 416.

## Where the bytes go

From `/proc/PID/task/TID/io` over 13 s of the peak, in MB/s. The payload is 176, or 121 after compression.

| Writer | Written | Of that, new blocks |
|---|---|---|
| Stand-ins' logs: objects, queues, databases | 85, 83, 45 | None, because segments are reused |
| RocksDB's flushes: objects, queues, databases | 80, 28, 16 | All |
| Three standbys' logs | 371, which is 1.02 times what they receive | All |
| Agents and coordinators | 2 | |
| RocksDB's compactions, from the 25th second on | About 100, and 60 read | All |

The quiet device took 11,500 writes and 2,950 flushes a second, at 0.2 and 0.1 ms.

## The raw disk

Four threads, each with direct writes of 1 MiB and an `fdatasync` after each:

| Writes | MB/s |
|---|---|
| Over the same 1 GB, for 36 GB, quiet machine | 1,770 in the first second, then 2,290 to 2,860 |
| New blocks, 8 GB, quiet machine | 1,690 to 2,250 |
| New blocks, 22 GB, load average 67 | 520 to 1,640 |

So the host has no budget of bytes that 17 GB would exhaust. Under the peak, its *slow phases* start after 0 to 35 s, and have 270 to 700 MB/s at 5 to 16 ms for
each request. Their cause is outside the guest, and was not found. RocksDB's first compaction began in the same second as one of them, but a build without any
compaction has them too.

## Why the window grew without bound

Some steps took a fixed number of requests in sequence for a fixed amount of work, so latency limited their rate. A backlog also added requests.

| Step | Change | Effect |
|---|---|---|
| The dependency check read two log entries for each source and cut. The log bypasses the page cache, so these were 14 device reads for each 100 ms | `RecentEntries` keeps the newest in memory | That thread reads 0 bytes. Before, it was blocked on the disk on one to three standbys in five of seven samples of a slow phase |
| An agent's source thread alternates between markers, which take four syncs, and one read of at most 3 MiB | `BatchLimit` doubles the read up to 24 MiB while the backlog grows and the link is not saturated | With 15 syncs a second on an object host that commits 30 MB/s, the window grew to 5.8 s in 12 s. It now stays at 0.7 to 1.1 s (one run each) |
| An agent that was 32 MiB behind read the log from the device, because the service had evicted it: 80 to 150 MB/s in a slow phase | A log that reuses its segments keeps 768 MiB cached | The agents read 0 bytes from the device with a backlog of 9 s at half the peak (one run). Its effect on the window was not measured |
| A standby started a batch for each source's manifest | It waits for the epoch's last manifest, for at most 8 ms | Not measured alone |

## Three runs on a contended host

85b82432 against the first change and a compaction trigger of 150 files, alternating. The virtual CPUs waited 210 to 1,000 s for their host in each run, and the disk
was slow from the start in five of the six, so these runs show the mechanism and no gain.

| Build | p99 window, s | Write latency p99, s |
|---|---|---|
| 85b82432 | 13.8, 16.9, 7.0 | 9.0, 9.5, 4.9 |
| With `RecentEntries` | 16.0, 3.5, 7.9 | 9.4, 3.0, 0.7 |

In the trace, the slowest cuts had spent 1.8 to 9.5 s waiting to be read by an object store's agent. That led to `BatchLimit`.

## Five runs: no gain at the peak

85b82432 against the code of 362743e6 before its rebase, which lacks the cached log. The runs alternated on another machine, with random seeds.

| Build | p99 window, s | Start of the slow phase, s | Worst window of a second before it, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|
| 85b82432 | 9.4, 7.2, 2.5, 10.0, 4.2 | 24, 19, 32, 18, 17 | 170 to 240 | 520, 334, 1, 1, 1 |
| New | 3.9, 8.4, 11.0, 12.5, 8.6 | 16, 22, 18, 17, 18 | 170 to 215 | 411, 1, 1, 2, 1 |

The fourth column is of the runs without that wait, from the fifth second on. Every run had a slow phase, in which the device wrote 340 to 610 MB/s at 8 to 19 ms. The
services take 340 of those, and the standbys need 370. So bytes limit these phases, and the changes above help only where latency does. An agent with a backlog now has 445 to 569 MB of RSS, against 312 to 425.

The window is at best 139 ms. In a fast phase the disk has room, and in a slow one the services and two copies, 586 MB/s, exceed what it usually takes.

## Only new blocks count

The raw writes above lasted seconds at full speed. `scripts/benchmark-disk` writes at fixed rates instead, without Crosscut. One run each, at a load average of 90 to 150, while other work added 40 to 80 MB/s:

| New blocks, MB/s | Overwritten, MB/s | Duration | Total MB/s | p90 of a synced 4 KiB write |
|---|---|---|---|---|
| 416 | 0 | 50 s | 416 throughout | 1.9 to 3.5 ms |
| 250 | 550 | 45 s | 800 throughout | 3.3 to 5.2 ms |
| 520 | 220 | 45 s | 740 for about 27 s, then 470 to 510 | 2.0 to 4.2 ms, then 13 to 14 |

The last row has about the peak's rates, and reproduces its slow phase. The second writes more, and has none. I take the cause to be a cache in the host, which absorbs overwrites and drains more slowly than 520 MB/s.
So the first guess was wrong: the logs, whose segments are reused, cost nothing here. The peak's new blocks are 124 MB/s of state and three copies of 124, each already compressed.

On another machine the slow phase began in second 17 or 18 of six runs, which suggested an event of ours. In a run of 25 s here, sampled each second, the flushes and the standbys wrote at constant
rates, no compaction started, the device took 730 to 800 MB/s from second 9 on, and no slow phase came. A cache of fixed size also explains a fixed time, but that machine had no raw measurement.

`/proc/PID/io` overstates buffered writes. In that run the commit threads' figure rose from 210 to 390 MB/s while the device's fell, probably because Linux counts a whole large folio for each write to a clean one.

## The third copy yields

`SharedDiskPolicy` applies only if a standby finds both peers' data directories on its own device, because on separate devices a pause helps nobody. When both other nodes report 8 MiB of records that have
queued for 60 ms, the node with the greatest name stores and repairs no delta until 2 s after the last such report. It still forwards frames and witnesses markers. The pause ends at once if a peer fails, lags, or saves no cut for 400 ms beyond an epoch.

`peak.toml` on a quiet machine with 32 cores, alternating, with `scripts/benchmark-cost`. No run had a violation. The measured build precedes the conditions on hung writes, blobs and retention below.

| Build | p99 window, ms | p99 write latency, ms | Cores | Standbys' reads, MB/s |
|---|---|---|---|---|
| Without | 1,562, 1,996, 11,839 | 198, 248, 481 | 4.95, 4.83, 4.08 | 8, 8, 13 |
| With | 927, 1,546, 5,805 | 183, 210, 356 | 4.98, 4.84, 4.22 | 71, 74, 25 |

**It is better in each pair, the ranges overlap, and the target of 160 ms is missed.** Three more runs with it, on a fresh machine and without a baseline, had 912 to 4,700 ms, so the size of the gain is not established. Each slow phase still raises the window, and in the third pair it grew to the end. Outside those phases, a second's worst window was mostly 165 to 190 ms.

The price is that cuts have two copies meanwhile, and that the next cut after a peer's failure waits for the repair of all that was postponed. With a pause of 4 s at a light load, the simulated window stays under 1 s.

- **A pause that the node's own queue starts** needs no message. But a repair fills that queue too, so the node would never catch up.
- **The third node of `GroupPaths`** can differ between nodes for a moment, and two could then pause. A name cannot.
- **Hung writes of one peer** first gave a window of 1.76 s. One cut renewed the pause, so it now needs the watermarks of both peers to advance (1.58 s). The rest was a repair request to the hung peer, which `isLaggingSource` prevents.
- Blobs do not count, because an upload fills the queue although no cut waits for it. With a retention under a minute no node pauses, because it would fall behind the floor and need a whole base.
- Simulated hosts share no device, so the seeds never pause. With saturation forced for two of every seven seconds, seeds 910001 to 910120 passed (before `isLaggingSource` and the condition on retention).

**What stands in the way:** one source copy and three standby copies are 495 MB/s of new blocks, and raw writers slow down at about that rate. Two copies would fit on this machine, but only if the third were omitted before the disk is slow. That would pass the benchmark by storing less, so I did not build it.

## Compressed logs: built, not adopted

[log-compression.patch](log-compression.patch) compresses the records after a block's first 4 KiB with LZ4, and gives each a position of one byte. Smaller blocks keep their encoding, so old logs open.
Its tests cover kills and power loss at each step, and the stand-ins' tests pass. Alternating runs as above, both with the yielding third copy, and none with a violation:

| Logs | Stand-ins' writes, MB/s | p50 window, ms | p99 window, ms | Stand-ins' cores | Backup's cores | Start of the slow phase, s |
|---|---|---|---|---|---|---|
| Plain | 364, 358, 367 | 392, 523, 372 | 4,700, 3,698, 912 | 3.57, 3.38, 3.33 | 4.44, 4.28, 4.11 | 16, 17, 17 |
| Compressed | 305, 295, 293 | 217, 156, 203 | 1,071, 1,638, 3,618 | 4.06, 3.66, 4.01 | 4.83, 4.27, 4.71 | 15, 20, 17 |

It saves 18% of the stand-ins' bytes for about half a core, and the median window was lower in each pair. The p99 is within the noise, and the slow phase starts as early, as the raw writes predict.
It changes a stored format, and the system tests and seeds have not run with it. It would pay on a disk that is limited by all bytes, and in the backlog that a source can keep.

## Not built

- **Objects that stay in the log,** with a pointer in RocksDB. It would save 80 MB/s of 715. But those log segments could not be reused, so the rate of new
  blocks would stay, and a slow phase of 440 MB/s is below the remainder even without the third copy. It also needs its own garbage collection, and makes damage to an
  applied log entry a loss of data.
- **Fewer device bytes for idle epochs.** A direct write takes at least one block of 4 KiB, and a cut needs two, for its manifests and for its watermark.
