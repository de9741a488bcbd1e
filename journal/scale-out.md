# Ten times the peak on 107 machines

2027-01-08. The goal was 4.24 million writes a second, a p99 reported age of at most 300 ms, at least 80% of the smallest run's throughput per
machine, and a window under 1 s through a coordinator's and a standby's failure. **The rate and the efficiency were reached, the age was not, and
the window held in one of three runs.** [docs/design/scaling.md](figures-of-earlier-releases.md#separate-machines-and-scaling) has the tables of [the second measurement](#the-second-measurement); [separate-machines.md](separate-machines.md) has the harness.
Times are ms, p50 / p99 / maximum of the observed window without a fault. Every row is one run.

## Three times: the tail is forwarding

The first run (1840616, three groups) worked at once, with a new group, a move and three kills, and a worst window of 680 ms. But its p99 age was
419 ms. A temporary patch logged each frame's sending and arrival (3e4f493, 56,190 frames):

| Step | p50 | p99 |
|---|---|---|
| Epoch opened until its marker is journaled | 12 | 24 |
| Across the link | 46 | 63 |
| To a second standby | 6 | 212 |
| To the third | 10 | 391 |

Only seven write batches took over 20 ms, and no JVM paused that long. Plain sockets between two standbys carried 14 to 318 MB/s each way,
depending on the pair, with hosts under 45% busy. A group at the peak needs 40, or 60 while agents leave out one node.

| Variant | Commit | Window |
|---|---|---|
| 120 MB/s a group, standbys as they came | 3e4f493, e0e596e | 179 / 654 / 713; 160 / 360 / 403; 242 / 1,004 / 1,081 |
| Leave out a slow node at 300 ms of delay, not 60; alternated with the last two | e0e596e | 164 / 578 / 659; 160 / 443 / 507 |
| CUBIC without slow start after idle | 1840616 | 141 / 279 / 409, against 165 / 357 / 397 with BBR |
| 90 MB/s a group | 3e4f493 | 142 / 412 / 462 |
| 60 MB/s a group, at twice the peak | 3e4f493 | 126 / 215 / 313 |
| 120 MB/s a group, standbys grouped by their pairs' rates | 245b741 | 134 / 249 / 291 |

The trace suggested that leaving out the slowest node overloads the other pair, and that the blame then circulates. The higher margin cut the bytes
sent twice from 0.9 to 0.15%, but did not clearly improve the window, so nothing changed. I kept the grouping, and 90 MB/s a group.

## Ten times

| Run | Commit | Setup | Writes a second | Window | Worst |
|---|---|---|---|---|---|
| Rehearsal | 5c1990e | 14 groups, 42 sources as they came, 15 loaders with 8 clients each | 4,169,000 | 192 / 693 / 773 | 1,934 |
| Traced, no faults | 91862f2 | The same | 4,044,000 | 174 / 564 / 643 | |
| 1 | 7eee2ec | 13 groups, 39 selected sources, 20 loaders with 4 clients, 15 s of warm-up | 4,432,000 | 282 / 825 / 879 | 879 |
| 2 | 7eee2ec | 35 s of warm-up; quieter machines for group 1 and two object hosts | 4,232,000 | 183 / 414 / 470 | 2,276 |
| 3 | e7c9a9e | 30 s of warm-up | 4,201,000 | 169 / 400 / 473 | 1,056 |

The smaller runs of the published table used f3e45b6 and 7eee2ec.

- **One source sets the tail.** In the trace, eight of the nine cuts that took over 300 ms waited for one object host, which lost 24% or more of its CPU time
  to the hypervisor. Its pings on an otherwise idle connection took up to 555 ms. With grouped standbys the second copy took 2 / 16 ms, and saving a cut
  after its last frame took 5 ms at the median, so combining 14 groups costs little.
- **Selection.** I ranked 123 new machines by the time of an equal simulation job (66 to over 127 s), and dropped the slowest 20: seven standbys, nine
  sources and four loaders. The remaining standbys' pairs carried 9 to 311 MB/s, and the slowest pair of each chosen group 62 to 204. In the rehearsal one
  loader did not respond and was dropped. Selection did not remove the problem: in each run some source still lost 18 to 20%, and a different one each time.
- **Raw limit.** A Python sender paced plain TCP at the backup's rates over the same paths, with forwarding, and without any service. Groups 2 and 7 fell 1.2 and 8.7 s
  behind in 24 s. The others had a p99 excess delay of 150 to 176 ms, probably BBR's PROBE_RTT, which that sender does not avoid.
- **Loaders.** The rehearsal's loaders were saturated, with up to 1.5 cores in ZGC and a median latency of up to 2 s. Twenty loaders with half the clients took that
  to about 50 ms, but p99 stayed at 10 to 19 s. The busiest source hosts were 64 to 69% busy and lost up to 20%. A 2 GB initial heap was a wrong turn: touching
  it took 8 s, and the p99 at the single peak was 540 ms or more, against 20 to 43 ms in most runs with the default.
- **Fixed costs.** At the single peak, 39 agents and 39 standbys use 29 cores, against 4 for six agents and one group. Most of the 40 cores at ten times are
  therefore cost per process, not per byte. That run was short, so it includes compilation.

## Not explained

- In all three final runs the queue's median write latency rose in the 4 s after the configuration changed: from 15 to 25, 21 to 33 and 22 to 27 ms. The
  outside check counts that against P5. Three JVMs on each host parse the file then, on hosts without spare CPU, but I did not confirm that as the cause. At three times it did not happen.
- Runs 2 and 3 passed 1 s during or just before the move. Status named an object host in an uninvolved group, with a normal round trip and 8 to 10 epochs of backlog.
  Those runs had no trace, so a cause in the product is not excluded.

Not measured: a restore of a run at ten times, which exceeds the observer's 24 GB of disk; retention and compaction at that load; runs longer than 100 s.

## The second measurement

**The object host, at a small scale.** One object host took 62 MB/s, as each did at ten times, beside 24 busy loops for 4 s in every 10. That gave the same symptom: a backlog of
8 epochs, with the source thread busy 60 to 80% of the time instead of 8%. The product added to it. Long round trips of a starved host looked like a saturated link, so the
agent switched to zstd at 500 ms of backlog, and loading that library stopped its source thread for 150 to 660 ms. The switch now needs 1.5 s of backlog and a mostly idle source
thread. Worst windows were 1,025 and 744 ms before, and 884 and 820 after, so no gain is established: the lack of CPU dominates.

**Forwarding.** Sending copies across the link shortens the tail, but breaks rule 7 ([direct-frames.md](direct-frames.md)).

**More and smaller machines** was the alternative that I measured at full size, on c67fde0 with a trace of ten lines a second for each process. It used the same 468 cores for standbys
and sources, on 108 machines instead of 78. A group then takes 67 MB/s, and an object host 44. Of 149 machines, 13 were left out after one probe.

| Run | Steady window | Steady p99 age | Worst window | Cause of the tail |
|---|---|---|---|---|
| 1 | 234 / 1,143 / 1,227 | 1,205 | 1,227 | Forwarding in group 8, up to 360 ms; one of its standbys lost 33% of its CPU time |
| 2, with that standby replaced | 151 / 270 / 351 | 322 | 488 | Forwarding in group 12, up to 240 ms |
| 3 | 153 / 349 / 385 | 404 | 576 | Not analyzed |

In runs 1 and 2, no agent but the moved one had a backlog of over two epochs. **The target of 300 ms is still missed.** Every kill stayed under 600 ms.
The loaders' worst p99 latency was 0.7 to 9.7 s, so they remain near their limit. The run at three times had a p99 age of 428 ms, against 277 in the first measurement.
