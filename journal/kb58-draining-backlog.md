# KB58: a draining backlog slows production's writes

**Found by** `bench --workload workloads/stalls.toml --compare-no-backup`: a p99.9 of 127 ms at the peak, against 16 ms without backup. The standbys shared the sources' disk. **Open.**

All runs below use `--scale 0.5` on one otherwise idle virtual machine with 32 cores. The first two setups alternated, and so did the last two. Each cell has three runs,
and is the worst of a run's three backlogs, in ms. No run had a violation.

| Setup | p99 | p99 without backup | p99.9 |
|---|---|---|---|
| Everything on one disk | 55, 18, 17 | 14, 10, 10 | 71, 24, 23 |
| The standbys on tmpfs | 23, 17, 25 | 11, 10, 11 | 30, 23, 69 |
| The same; services and agents alone on 14 cores | 39, 30, 36 | 16, 16, 15 | 49, 54, 51 |
| The same, with the agents under `SCHED_IDLE` | 22, 24, 37 | 15, 17, 18 | 29, 36, 53 |

**A wrong guess** was that the standbys' disk causes it. At this rate, moving them changes nothing that the runs can resolve. The effect remains when only the agents
share the services' cores, so the probable cause is the agents' CPU use: they compress and encrypt a backlog as fast as the link takes it. The median rises by 1 to 6 ms.

**The attempt.** `SCHED_IDLE` for the agents lowered the p99 in two of three runs, and did not remove the difference in any. It was not adopted: on a saturated host it
would starve the agent, and so stop all cuts. Pacing the agent was not built. It conflicts with keeping the link 95% busy while the backup is behind.

**No test.** The effect depends on the scheduler and the hardware, and the simulator has no CPU contention.
