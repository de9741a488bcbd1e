# The loss window during compaction

**Problem.** On `bounded-disk.toml` the p99 loss window was 224 ms during compaction and 158 ms outside it. The limit is
a rise of 10%.

## Cause

All three standbys learn a floor at the same moment, and each compacted at full speed on two threads. A probe that
synced a small file every 5 ms beside the run waited 24 ms at most, mostly while deleted segments were discarded, so the
disk explains less than half of the rise. The rest is attributed, not proven, to six busy threads and their compilation
on eight cores, and to collector pauses of up to 45 ms. Standbys have since come to touch their heap at the start, and
in a later run they had no pause over 20 ms after their first.

## Options

| Option | Outcome |
|---|---|
| A fixed rate limit | Rejected: one that suits a small load cannot follow the peak |
| One standby at a time | Rejected: it divides the throughput by three, and does not help while a node is down |
| **A rate of twice what the ingest rate needs** | Chosen. Compaction then takes about half of the time. Above two thirds of the disk limit it is not paced |

Steps went from 2 MiB to 1 MiB, and sorted runs are written with direct I/O. The three changes were not measured apart.

`scripts/benchmark-compaction SECONDS`, p99 in ms, one run for each row:

| Code | Machine | During | Outside | Rise |
|---|---|---|---|---|
| Not paced (c81b7ab with its switches), 50 s | 8 cores of an idle VM | 207 | 152 | 36% |
| Paced (c81b7ab), 50 s | The same | 165 | 153 | 8% |
| Paced, 60 s | 8 cores of a VM whose host was contended | 556 | 247 | 125% |
| Paced, 45 s | 32 cores at a load average of 150, with priority | 225 | 153 | 48% |
| Paced, six threads, 65 s | The same at a load average of 30 | 158 | 149 | 7% |

The limit held where the machine had room. These runs compact for 9 to 28 s, so one stall can decide the p99; the full 30
minutes were not repeated.

## The peak

The guess that unpaced compaction kept up with the peak was wrong. The same workload at 4,000 payments a second, with
all three standbys on one disk of a busy 32-core machine:

| Code | Time to compact one second of deltas |
|---|---|
| Two threads (load average 150) | About 2.2 s |
| Six threads, no sync inside a run, no wait for the base writer between sorting steps (load average 40) | About 1.25 s |

So **compaction is not shown to keep up with the peak**, and it misses the limit there: the p99 of the second run was
640 ms during compaction against 168 ms. In another run of that kind the services reached only
122 MB/s; there it kept up, with a p99 of 402 ms during compaction against 172 ms, and a standby used 887 MB.

The three standbys together used 4.9 cores in that run, so the threads mostly wait. Each expired byte is read, written
to a sorted run and read again, which with three standbys is about 1 GB/s on top of the backup. A disk for each standby
is the next measurement. The next design would read the deltas newest first, and drop overwritten keys and trimmed
messages before they reach a run.
[compaction-throughput.md](compaction-throughput.md) continues with it.

## A backlog of small deltas

Seed 1158499 did not delete its expired data within 15 s. A break had kept the floor at cut 1155 for 73 s of 10 ms epochs. Each step counts
16 KiB for every delta that it locates, but the ingest rate counts only stored bytes. With small deltas the pacer therefore stayed at its minimum of
20 MB/s, or 1,220 deltas/s, however many arrived. The 14,500 deltas took 12 s, and those that arrived meanwhile 3 s more. By the same arithmetic, a group
that receives over 1,220 small deltas/s never catches up until its disk is two thirds full.

A job with more than 4,096 deltas now adds twice the overhead of the arriving deltas to the rate. Smaller jobs are paced as before, so the measurements above
still apply to them. The effect of the higher rate on a real disk is not measured. `CompactionBacklogScenarioTest` has the case.

| Option | Why not |
|---|---|
| Count the overhead in the ingest rate | At the seed's 300 deltas/s, the result stays below the minimum rate |
| A smaller overhead | Speeds up every compaction, and the rate still does not follow the number of deltas |
| No pacing for a backlog | Unbounded random reads on the disk on which the next cut depends |

The replay also showed that an empty replica group requests a new floor about twice a second while another group still compacts, because that group's
vote counts deltas below the committed floor as a gain. Running jobs continue, so this is unchanged, but it can cause a needless rewrite of bases.
