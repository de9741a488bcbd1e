# Keeping up on separate machines

2027-01-08. The first run of the peak on separate machines let the age grow to 7.4 s ([baseline.md](baseline.md)).

## Method

Three 8-core standbys, 80 ms from seven (later nine) 4-core sources, and two clients that each ran
`crosscut load --workload workloads/peak.toml --scale 0.5`. Each standby receives about 120 MB/s. The kernel used BBR
and an MTU of 60,000. The window here is the time since the newest announced cut's epoch ended, by clocks that were
synchronized before each run. These runs restored nothing and ran no checker. A temporary patch logged every frame's
sending and arrival with its `TCP_INFO`, and a script named the last frame of each late cut.

**Every figure is a single run on noisy machines.** Processors differed threefold, and plain sockets between two
standbys carried 53 to 275 MB/s, depending on the pair and the minute. I replaced five overloaded machines on the way.

## The cause was a congestion collapse

The old code held the peak in a first run (p99 284 ms), so the disk and the page cache, my first guesses, were not the
cause: no standby fsync took 20 ms in the traces. Killing one standby for 2 s reproduced a lasting overload:

1. One forwarding connection carried 40 to 60 MB/s, and two nodes need 60 each way.
2. Agents took the queue for a failure and sent **59%** of their bytes twice.
3. Standbys repaired frames that were still in flight: 6.5 GB in 75 s.
4. Both kept the queues full after the node was back. The window stayed near 1 s for the remaining 45 s.

The 7.4 s run itself had no trace, so this is its probable cause.

## What each change gains

Worst window in ms, with one standby paused for 4 s and then one agent killed. Each row removes a change from the
final code.

| Variant | No fault | Standby paused, and its repair | Agent killed |
|---|---|---|---|
| Final code | 333 | 648 | 849 |
| One forwarding connection, not four | 3,173 and growing | 8,660 | still behind |
| No I/O threads | 371 | 3,585 | still behind |
| No use of `TCP_INFO`, no padding, no warm-up of the spare | 478 | 1,544 | 1,215 |

- **I/O threads.** With TLS the standby's event loop was 58 to 79% busy, with a flat profile. Four threads for sockets,
  TLS and decoding left it at 29%. Both figures predate `-XX:-AOTReplayTraining`; the table does not.
- **Choosing connections by `TCP_INFO`.** BBR's PROBE_RTT holds a connection at four segments for 200 ms every 10 s,
  and a cut waits for its slowest frame. Reading only the congestion window failed: new connections took 400 ms for a
  frame because of the 64 KB receive window. The estimate now includes that window and the pacing rate.
- **Padding.** A cold connection that is never chosen stays cold. Each long-distance data connection sends up to 2 MB
  of padding when it opens, a spare's too. Duplicate frames would have broken rule 7. The link emulator's connections
  are loopback, and get none.
- **A spare's code.** It encodes synthetic deltas once. The first frame after a kill had left after 378 ms. Windows were
  365 and 594 ms before and 402 to 488 ms after, but 743 to 849 ms later, so its gain alone is not established.

These were not measured alone:

- **A retransmission budget** (2% of the bytes sent), a pause while forwarding is 150 ms behind, and repair only after
  the forwarding delay. With striping they took the bytes sent twice to 0.1 to 2.7% over a run with faults.
- **Leaving out the slowest node.** Two copies of each frame do not make a cut: two nodes must have all frames.
- **Repair** pauses by the excess of the forwarding delay over 40 ms, and forwarding skips a node that is catching up
  while frames queue for the other. Three connections and 3 MiB replies rebuilt a wiped node at about 95 MB/s beside
  the peak, against 30 to 50 before them and the I/O threads.
- **Reading the next batch while sending.**
- **Uploads yield to forwarding too.** The background window saw only the link's queue. During two 2.5 GB uploads at
  half the peak, the window was up to 1,463 ms before and 516 ms after. Uploads that outrun the standbys still hold the
  cut once they commit: over 12 s in the first run, in which the standbys took about 250 MB/s.

## Wrong turns

- Blaming the node that lacks a frame excluded the victim of a slow forwarder, and gave the forwarder more traffic.
  The forwarder is now blamed when the receiver has later frames.
- One budget of 8 MB was empty when a node lost its peers: 1,525 ms. Exempting failures sent 33% twice after a power
  loss, because overload looks like silence. Failures now have a reserved part of the budget.
- A failed node's penalty decayed below that of the two nodes it had overloaded, and agents returned to it: 1,921 ms.
- Pacing repair whenever cuts advanced also paced the node that they waited for.
- Reno was no faster than BBR between standbys.
- Direct I/O halved the CPU per byte of a log (0.93 to 0.45 s/GB with 256 KB batches, on the slowest volume), but
  buffered writes already reached 760 MB/s there with 2 MB batches. Logs only gained a sync every 8 MiB and the
  eviction of finished segments, after batches of 500 ms without a slow fsync. A microbenchmark did not reproduce those.

## Faults at the peak

Worst window in ms in each run since the I/O threads, oldest first. The code changed a little between runs.

| Fault | Runs | Old code |
|---|---|---|
| Standby paused for 3 or 4 s | 373, 552, 648 | 428, 494 |
| Standby killed for 2 s | 340, 330 | 1,297, 327 |
| Standby wiped | 389, 362 | 1,484, 314 |
| Standby isolated for 3 s | 392, 1,153, 639, 493 | |
| Standby cut off from its peers | 658, 2,521, 1,921, 681 | |
| Standby disk at 20 MiB/s | 371, 573, 531, 520 | |
| Standby's packets delayed by 300 ms | 377, 2,217, 475, 561 | |
| Agent killed | 477, 402, 837, 743, 849 | 1,173 to 1,759 |
| Agent paused | 800, 849 | 1,501, 1,268 |
| Service paused for 2 s, during the pause | 222, 188 | |

The old code ran without TLS and without the startup cache. The runs above 1 s came while plain sockets between the
two remaining standbys carried 53 to 78 MB/s, and before the penalty fix. **Two standbys need well over half the
compressed rate between them, each way.**

| Outage | Worst window | Normal again |
|---|---|---|
| One object host cut off for 4 s | 5.1, 5.0 s | about 3 s after healing |
| Regions cut off for 4 s | 7.6, 7.9 s | 7, 11 s after healing |
| Power loss on all standbys for 1 s | 5.7 s | 9 s after the restart |

Data flows 0.4 to 0.8 s after healing, and 2 s after a restart. The rest is the backlog: these standbys take 200 to
330 MB/s, of which the load uses 120. While all three are saturated, forwarding queues still overflow, and cuts advance
unevenly until repair has filled the holes.

## The second round: a checked harness

The first round trusted synchronized clocks and checked nothing. `scripts/measure-hosts` now runs the outside check's recorders beside the load.

| Choice | Alternative | Why |
|---|---|---|
| The same command on every host, with barriers at the observer | A controller that logs in to the hosts | It works with any tool that starts commands, and needs no wall clock |
| The window from recorded writes and each cut's markers | `bench`'s checker | That needs every write in one process |
| `cuts list --markers` | One `cuts show` JVM for each cut | Six of those covered a quarter of the cuts; one listing covers all |
| Each loader has its own key spaces | Shared keys | At ten times, the hottest of 100,000 Zipf keys would put 250,000 messages a second on one partition |

One bug cost five minutes: a host without a role in a `--no-backup` run went on to the next run and joined the current run's barrier. Barriers now carry a hash of the arguments.
I discarded the runs that were in progress, and two finished ones whose loaders had a 2 GB initial heap (windows 118 / 253 / 424, and 131 / 346 / 435 with loss).

## Before and after the speed work

Window in ms, p50 / p99 / maximum. Each figure is one run, and the two columns ran on different machines. [docs/design/scaling.md](figures-of-earlier-releases.md#separate-machines-and-scaling) has the rest of the second.

| Case | First (e14eb66 to 0d88385) | Later (f3e45b6) |
|---|---|---|
| Peak | 122 / 251 / 413 | 112 / 166 / 187; 121 / 262 / 425; 126 / 206 / 296 |
| 0.1% loss, BBR | 133 / 271 / 320 | 126 / 356 / 631 |
| 0.1% loss, CUBIC | 139 / 381 / 525 | The product now selects BBR itself |
| Single faults, worst | 505 | 523; 4,287; with loss 529 |
| Burst, worst | 24.1 s | 17.0 s; with loss 25.9 s |
| Catch-up after 30 s | 153 of 172 MB/s | 162 of 177 MB/s |
| All standbys down for 4 s | 8.0 s | 6.6 s |
| All agents down for 4 s | 11.8 s, with a write p99 of 934 ms afterwards | 10.4 s, and 33 ms |
| Cores of the backup | 7.1 | 4.5 |

The MTU runs used eafb026, the two ramps 245b741 and 7eee2ec, and `burst-peak` and 10 ms epochs e7c9a9e. Commits from 0d1a8a9 until its revert, which include f3e45b6 and
7eee2ec, had a bug that could stall a connection. The burst and catch-up runs had the loaders with the large heap, which started 8 s late.

I therefore repeated two cases on d0b1701, on new machines and with new seeds, and published those. The single faults reached 805, 358 and 354 ms. The burst reached 25.0 s:
in the 17.0 s run a slow loader had spread out its uploads, by up to 51 s. On 4036a9e, with smaller heaps, unselected standbys and no startup cache, it reached 27.1 s.
The agents' memory then peaked at 528 MB instead of 822, and the standbys' at 851 MB. The largest standby of an earlier run had 976 MB.

## What real machines exposed

| Finding | Outcome |
|---|---|
| CUBIC is slower under loss | Long connections select BBR (c5c958a) |
| No cut for 1.8 s after the link returned | No padding while there is a backlog (5de0fb0); about 0.5 s in the later run |
| One marker in 20 s took 60 to 136 ms on each database and queue host, and none on object hosts | RocksDB's flushes are paced. In the next trace, 27 of 28 such hosts had none above 43 ms |
| The backlog of a paused service took over 15 s to drain, and delayed a light client by 1.7 s | A smaller, fair intake queue. A killed queue still delays writes 6 s after its restart, which the latency checks blame on the next fault |
| Without the startup cache, the first line of `status` printed an age that was over 100 ms old | The formatter is loaded before the measurement |
| A running `status --watch` stayed `degraded` after a group was added | Fixed, with a test |

## Open after that round

The first two were explained later, in [direct-frames.md](direct-frames.md) and [burst-priority.md](burst-priority.md#on-real-tcp).

- **One of six later runs of the single faults reached 4.3 s.** A standby was paused for 3 s, and one object host fell 15 epochs behind. When the second standby was killed,
  5 s after the first resumed, no cut was saved until it returned, so the first had probably not been repaired. The remaining pair of the pause carried 145 MB/s or more
  four minutes later. That host lost 19% of its CPU time, and the commit had the stalling bug; I cannot tell which mattered.
- **The burst misses its limit** of 1.1 times the bound: 24 to 27 s against 17 s. About 15.8 GB were saved in the 98 s for which the backup was behind, which is 91% of the
  raw rate and explains most of the excess. Where the other 9% go is not measured. This network's cap gives each busy machine an equal share, which a real link's queue does not.
- Under packet loss the p99 is 310 to 370 ms even at a tenth of the peak. A lost last segment probably waits for TCP's probe timeout.
- After all agents restart, no cut is saved for 6 s. The whole outage probably becomes one delta, which cold JVMs must ship.
- Whether backup adds under 0.5 ms at p99.9: the runs differ by 10 ms without it.
