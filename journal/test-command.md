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
