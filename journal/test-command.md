# Running the test command concurrently

## Problem

`scripts/test` took 24 minutes on 32 cores. In a logged run, Maven took 18:47 and used 6.2 cores on average: 14:55 for the system
tests in one JVM, of which `BenchTest` took 266 s, and 3:52 for the other modules in sequence. The mutants ran afterwards.

## Choice

Maven builds modules in parallel, and the system tests get one fork for every 8 cores, a little above that average. The mutants
(at the lowest priority), the monitoring checks and the archive test run beside Maven, each build in its own output directory.
Fewer than 16 cores give one fork and one job at a time.

A stopped cluster does not hold its ports, so another fork could take them. A port range for each fork would make collisions inside a
fork more likely, and network namespaces need privileges. Neither was built. Each fork has its own loopback address instead.

Two tests of `BenchTest` compare write latencies during and outside faults, and that check [has failed](write-stall.md) on a busy
machine. For the runs below they ran alone at the end. That precaution was [reverted](test-changes.md#restoring-the-lost-strictness).
`BenchTest` now runs alone again, with unchanged limits: beside only the other forks, at a load average of about 70, it counted 95 stalled writes.

## Result

There is no timing on a quiet machine. Each row is one run beside other work, at load averages of 40 to 180.

| Commit | Cores | Part | Time | Result |
|---|---|---|---|---|
| 7eee2ec | 30 | The whole command, with 3 forks | 13:21, of which the system tests took 8:39 | [4 failures](test-changes.md#failures-of-the-complete-suite) |
| 7eee2ec | 2 | Maven only | 46:16, of which the system tests took 38:42 | 2 of those failures |
| f8b6413 | 30 | Everything but the system tests | 5:22 | Passed |
| f8b6413 | 30 | The system tests with 5 forks, beside the previous row | 8:06, of which the exclusive tests took 2:21 | Passed |

The mutants (158 s), the archive test (169 s) and the monitoring checks (36 s) ended before the system tests began. Those wait 4:40
for the other modules. Starting them earlier would save most of that, but would add load to tests with real timeouts.

## Separate jobs

The regression tests raised the command to 44 minutes, of which the system tests waited 11. They are now two jobs beside the other modules, each with its own output directory.
Those on real processes run the launcher's build with its start-up cache, and the scenarios have the lowest priority. Only the two latency comparisons run alone.
One run of 83e730e9 on 32 cores took 23:49 beside other work, with [one failure](kb282-slow-syncs.md). The parts were not timed separately.

## Real servers and a hundred mutants

Those raised the command to 42 minutes. Three changes brought every job but the mutants under 20, in one run without other work:

- The command had not loaded the library that creates the start-up cache, so each of the system tests' JVMs started without it.
- The tests on real servers have two forks: 879 s instead of 1,753.
- A mutant names the seed that last caught it. `rule-03-reveal-before-publish` needs 160 seeds from the first. After a change of the schedules the search merely starts there.

`TimedControlBlocksTest.countsSleepOf6Ms` failed in that run at a load average of 100, because its inspecting thread never ran during a sleep. It and its sibling now run in the `latency` job, unchanged.
The `connectors` job failed once on another machine, and the end of that log did not name the test. The command now ends with the errors of each failed job.

The job then failed in one of seven runs here: after a broker's restart, a restore read a high watermark of 2 although three offsets had been acknowledged. KIP-207 should refuse that request, but the bytecode of
`Partition.fetchOffsetForTimestamp` in Kafka 4.4 reads the offset first, and the high watermark again for that check. The watermark can advance between the two. `ClusterClient.readOffsets` now discards
each leader's first answer, for backups too. That cause is inferred; `LeaderChangeTest` scripts the stale answer. The failure on the other machine may have been another.

`S3ServerTest` failed in the next run. A node of MinIO serves once it reaches a quorum, and connects to a late drive only about 13 s later, which happened in 6 of 20 starts. The start now waits until each node writes to all drives.

## Races between a command and the next

The summary now has each failed test's message, causes and first frames, in at most 6,500 characters. The first two failures below came with one line each, so their causes were inferred and then measured.

| Test | Cause | Evidence | Change |
|---|---|---|---|
| `LifeCycleTest` | It took any flag for the committed break. The new agent's claim flags the untracked cuts before its election, so `promote --planned` refused a flagged cut instead of a diverged source | The flag preceded the break by 2.5 and 2.7 s in two runs. Only the start of the command's JVM hid that | The test waits for the break in the topology, and so does `OperatorCommandsTest`. `promote --planned` checks for a divergence before it restores |
| `SourceRebuildTest` | `acknowledge` returned while the acknowledged cut, which stays flagged, was the newest. Status was already healthy, and `drill` refused that cut | In three runs the newest cut was 1, 3 and 1 epochs later at the drill's start. Seven runs did not reproduce the failure | `acknowledge` waits for the next cut |
| `RunbookTest` | `dependents` started after the newest marker on any standby (25), while the rebuild had restored the newest complete data (23). It omitted three rows | The standbys' directories of the failed run | It starts after the last saved cut before the divergence |

Reading for the second showed that standbys report a committed hold, release or acknowledgement only after a further sync. Those commands now wait until two report it. No test had failed for that.

## Eight cores

CI moved from 32 cores and 125 GB to 8 cores and 32 GB. The rule of one fork for every 8 cores would have run everything in sequence, in an estimated 115 minutes against a limit of 90.
No test was removed or changed in its limits.

| Measurement, with two forks, beside other builds | Change |
|---|---|
| Three test clusters took 25 GB, and each standby 743 MB. Compilers had used 35% of the nodes' CPU time | `system`, `external` and `connectors` use only the first compiler tier, and touch no heap at the start. A standby then takes 230 MB. The heap limits are the same |
| The external tests' nodes started without the start-up cache | They run the launcher's build, like the system tests |
| `scenarios` took 59 CPU minutes, `checks` 12, and 36 of the 97 mutants 23 | They are deterministic, so `checks` runs first and the simulations last. A timing failure now shows early |
| `FleetFailoverTest` had no catalog leader for 15 s, for the second time on starved cores | `.ci/run` raises the weight of its session |

The last cause is inferred from the logs, and was not forced. The leader was lost just after the promoted nodes had started. Each of them has a session of its own, and so as much CPU as all standbys, tests and builds together.
`RaftTiming` may prolong such an outage: a measured latency of 2 s raises the election timeout to between 10 and 45 s.

### What does not fit

On an otherwise idle machine, three test clusters at once kept 7.3 of the 8 cores busy, at load averages of 70 to 130. After 26 minutes, 23 of 61 system classes and 4 of 11 external ones had passed, and none had failed.
The same two jobs take 11 minutes on 32 cores. The whole suite would therefore have needed about two hours. A cluster's 13 to 20 idle JVMs use about two cores, which leaves little for their starts.

So two clusters now run at once, and the mutants and the classes in `scripts/large-tests.txt` run only with `--large`, unchanged.
The question for a 32-core machine: does `scripts/test --large` pass, and how long does each class take there?

It passed in 15 minutes, except for [a port collision](kb2569-ports-in-the-ephemeral-range.md); the `external` job passed after that fix. A class takes about twice its 32-core time alone on 8 cores, 3.5 times beside a second cluster, and 4.5 times beside two.
The list has the classes of about 45 s or more, except `ApplicationTest`, which runs Python's checks, and `PaymentClosureTest`.

CI then took 79 of its 90 minutes. Before more tests were added, four further classes of about 30 s or more moved to that list: `AuditTest`, `BenchHostsTest`, `LocalClusterTest` and `OneWriterTest`.
By estimate, they took about as long as the new tests. The deterministic jobs now run first, because `--large` shows a failure on processes sooner.

On another machine with 8 cores, ae5572e2 took only 28:33: `checks` 65 s, `scenarios` 260, `modules` 479 beside `connectors`, `archive` and `monitoring` with 516, `latency` 249, and `system` 576 beside `external`.
So machines differ by a factor of nearly three, and that run does not show the margin on a slow one.
