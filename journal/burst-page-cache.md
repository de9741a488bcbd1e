# The burst on one shared disk

## The problem

On one machine, `burst.toml` reached 24 to 48 s against a bandwidth bound of 18 s. Each run had a phase in which the standbys stored
about 45 MB/s each. The run writes 88 GB, at 850 MB/s during the burst, and reads 150 MB/s of backlog.

## What it was

I sampled the device and each process every few seconds. In the slow phase no process did anything new. The device's flush took 6 to 8 ms
instead of 0.5, and it moved 480 MB/s. The services need 300 of those, so no policy of the backup can keep the link busy then.

| Run | Link busy | Worst window | Slow phases |
|---|---|---|---|
| 8da66fa | 90% | 26.5 s | 6 s |
| With [segment reuse](segment-reuse.md) and the new [priorities](burst-priority.md); busy machine | 73% | 48.1 s | 40 s |
| The agent evicts a blob's pages after every chunk; busy machine | 83% | 41.4 s | 12 s, and slower throughout |
| **It evicts them every 16 MiB and at the end** | 93% | 25.8 s | Two, of about 5 s |
| The same build, with all data on tmpfs | 99.4% | 19.0 s | None |

The last row meets every limit, so the virtual disk is the cause. Plain writers show such phases too, though shorter ones: four threads
that wrote and synced 860 MB/s fell to 685 MB/s in one of 15 intervals of 5 s, and with a buffered reader beside them to 587 and 378 MB/s in two of 12.

## Wrong guesses

- **RocksDB's first compaction.** It starts at 40 s and adds 70 MB/s, without a change in the device's latency.
- **Repair between the standbys.** Their reads were the scrub, multiplied by read-ahead.
- **Reads into fresh memory,** whose first touch is slow in a virtual machine. Eviction did not remove the slow phases. It shortened the worst window from 61 to 44 s
  in [alternating runs](comparisons.md#alternating-runs-on-a-quiet-machine). Also, the page cache grew by 3 GB during the burst instead of 10, and on a source host that memory belongs to the service.
- **A larger window for the one host that everyone waits for.** With 32 MiB instead of 14 to 21, a burst of 30 s kept the link 95% busy instead of 96%.

## Not built

A congested group could let its third standby lag, which would save a fifth of the disk's traffic. That helps only where standbys share a
disk, and everywhere else it would give up the third copy for nothing.
