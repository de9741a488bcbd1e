# The cost of a wake-up

The backup used 4.7 to 5.3 cores in `peak.toml`, against a target of 2.3, and a quarter of the load took over half of that.

## Where it went

Per-thread times and async-profiler at 5e7ae314, over seconds 5 to 30, on a 32-core virtual machine:

| Threads | Cores | Wake-ups a second |
|---|---|---|
| Agents and spares: event loop | 1.24 | 3,570 |
| Agents and spares: source | 0.72 | 1,930 |
| Standbys: sockets | 1.11 | 6,440 |
| Standbys: event loop | 0.67 | 3,760 |
| Standbys: writer and dependency reader | 0.58 | 2,480 |
| Coordinators | 0.38 | 1,590 |
| Compilers | 1.13 | |

The profile was flat. LZ4 took 0.15 cores, AES-GCM 0.06, XXH3 and CRC32C 0.07, and all copies about 0.3. With TCP and the parsing of records, the bytes explain
0.9 cores, which is the limit. A spare, which handles no byte, took 0.03 cores for 185 wake-ups a second.

One thread that encodes and decodes a small frame, with fully compiled code, shows why. CPU time in microseconds, at a load average of 115 to 135:

| Sleep before each call | An empty wake-up | The call, beyond that |
|---|---|---|
| None | | 0.8 to 1.0 |
| 0.1 ms | 20 to 26 | 4 to 8 |
| 1 ms | 27 to 35 | 7 to 12 |
| 5 ms | 33 to 49 | 42 to 45 |

After 5 ms the same code is 50 times slower. I take that to be cold caches, TLBs and branch predictors; the machine exposes no hardware counters.
The figures of the quiet machine in the first table, 170 to 350 microseconds for each wake-up, agree. So the cost follows the number of wake-ups
and the distinct code that each one runs, and a second message in the same wake-up is almost free.

## What each change gains

Variants ran side by side where possible, on the three standbys or on agents of equal load in one run of the peak on tmpfs, at a load average of 75 to 220.
**Each figure is one run.** Thousandths of a core for one process, in the first and the second half of the run, without the compilers and the standby's writer.

| Change | Before | After |
|---|---|---|
| Standby, at half the peak: no I/O threads instead of four (not kept: it cannot catch up) | 503, 459 | 384, 341 |
| The same with one I/O thread and huge pages | 503, 459 | 415, 377 |
| Standby with two I/O threads: the loop's tasks run on the thread of the accepted sockets | 557, 500 | 496, 443 |
| Agent: the first compiler starts after 60 calls instead of 200 | 250, 193 | 232, 186 |
| The same for a spare | 42, 32 | 31, 28 |
| Spare: it blocks on the lock instead of polling; separate runs | 30, 27 | 22, 20 |
| Timers on the wall clock instead of the process's own phase; consecutive runs: coordinator | 96, 95 | 79, 72 |
| The same: agent | 213, 181 | 212, 164 |
| The same: standby | 462, 446 | 479, 420 |

- **Two I/O threads** divide the sockets by direction, so a broadcast to all agents or a forwarded frame wakes one thread. One thread now decrypts all that a standby receives.
- **The loop's tasks move, not the sockets.** Moving sockets [stalled connections](standby-write-path.md#two-mistakes-that-only-long-runs-showed). A serial executor can change its thread
  between any two tasks. `LoopPlacement` returns them to their own thread at 0.75 cores or when a timer is late; these thresholds are reasoned, not tuned.
- **Timers fire at multiples of their interval on the wall clock,** so the claims and reports of all agents arrive together. The wall clock sets only the phase: a step changes one
  delay by at most half an interval. On one machine the clocks agree exactly and the processes share caches, so separate hosts will gain less.
- The coordinators in these rows had only the first compiler.
- The spare's blocking lock can remove up to 40 ms from a takeover, which is within the noise: five hung agents gave windows of 699 to 843 ms, against 746 to 846 with 85b82432.

## No gain

| Variant | Result |
|---|---|
| Timers on a common phase within each process only; the watchdog's cheaper heartbeats | A spare stayed at 42, 32 |
| The optimizing compiler starts ten times later | An agent saves 54 in it, and loses 73 in profiled code |
| The same without profiling | Saves 58, loses 37, and the loss would last |
| Less inlining, or no loop optimizations | Saves 4 to 14, loses 5 to 19 |
| Only the first compiler in agents | Equal over 40 s, and a third slower afterwards |
| Only the first compiler in coordinators (11b3dc5f) | 111, 104 against 169, 136 with the compilers; but 63 against 40 after five minutes, so I reverted it |
| No uncommon traps; no customized method handles; native reflection | Within the noise |
| A young generation of 16 MB instead of 128 | 11% worse |
| Huge pages for a standby | 5% better, but its start [takes up to 2 s longer](jvm-options.md#five-collectors) |

Fewer reads of the source in each epoch would save about 0.15 cores. I did not build that: on a link that is 87% busy, a first read after 40 ms instead of 24 adds 16 ms to the window.

## Against 85b82432

**The target is missed, and neither alternating comparison is clean.** Cores of agents, coordinators and standbys in `peak.toml`:

| Conditions | 85b82432 | Later |
|---|---|---|
| One disk; the code of 362743e6 before its rebase. Only the runs whose virtual CPUs waited under 2 s. In each, [the disk slowed](slow-disk.md) and the backup fell behind, the later build for longer, which flatters it | 5.17, 4.86, 5.70 | 4.30, 4.00, 4.10, 4.60 |
| tmpfs, whose page allocation adds 0.5 cores or more; 2bd5c286 | 10.76, 10.59, 11.04 | 9.71, 10.45, 5.55 |
| Seconds that the virtual CPUs waited for their host in those runs and one more workload each | 359, 278, 158 | 388, 173, 7 |

Only the last of the six runs on tmpfs carried the load. On that machine 2bd5c286 then drained a 6 s outage of the link in 2.7 s, and restored 4.05 GB in 3.3 and 3.6 s, with two I/O threads.
No undisturbed run of 85b82432 shows whether four were faster.

After five idle minutes, a spare used 1.0% of a core, a following coordinator 4%, an agent 6.3% and a standby 12 to 13% (the code of 1a14c1de, one run at a load average of 117).

## A second profile

The peak takes 4.83 to 4.95 cores while the backup keeps up (two runs on a quiet machine): agents and spares 2.3, standbys 2.2, coordinators 0.4. I profiled a quarter of the peak over seconds 7 to 31, at a load average of about 100, and **found nothing worth its risk, so no change was made.**
Percent of each role's samples; the rows overlap:

| Samples in | Agents | Standbys | Coordinators |
|---|---|---|---|
| The compilers | 28 | 17 | 28 |
| The kernel | 18 | 25 | 20 |
| `java.util.stream`, with its callees | 7 | 9 | 5 |
| Encoding and decoding messages | 5 | 9 | 9 |
| Allocating lambdas and records through method handles | 2 | 3 | 2 |
| Compression, of which the trial is 3 | 7 | | |
| Status reports, mostly for the benchmark | | 6 | |

The first two rows are 45% of all samples, and the target is 47% of the total. The one large group of messages that carries no data is liveness: of a standby's 770 sends a second,
165 were pings and 110 heartbeats, against 170 frames and 70 acknowledgements (one run at a load average of 130, which delays timers). Omitting them on connections with other traffic would save an estimated 0.1 cores, and changes failure detection and every simulated schedule.

## What stands in the way

About 14,000 wake-ups a second remain, at about 0.2 ms each, and 0.9 cores of compilation in the first 40 s of 20 JVMs. The benchmark's own 130 status queries a second cost the standbys about 0.15 cores.
Even an idle agent must, for each of ten epochs a second, hear three coordinators, sync a marker, ship a manifest and renew six claims. Only longer epochs, or claims and reports
that travel with the manifest, would bring that under 2% of a core.
