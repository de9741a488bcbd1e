# Measuring a wait on backup directly

Comparing latencies (see [benchmark-runner.md](benchmark-runner.md)) misses a wait that hits few writes, and needs a fault. A service
meets the backup only in its control block, so `bench` times every access to it. The difficulty is that elapsed time is not waiting:
in runs at 5% of the peak on a busy machine, the longest access of about a million took 2 to 23 ms, and each is one load or store.

| Option | Result |
|---|---|
| Elapsed time | Would have failed most of those runs |
| Elapsed time less the run-queue delay of `schedstat` | Not built: collector pauses, SIGSTOP and the hypervisor's steal time would all count as waits |
| Voluntary context switches from `getrusage` | Not built: a system call before each access, and safepoints are voluntary switches too |
| **A second thread inspects accesses that are still running** | Chosen. It needs positive evidence, and whatever pauses the whole JVM pauses it too |

Every 3 ms (2 ms in the measurements below) the inspector looks for a running access. It must then see three times, 0.2 ms apart, that the thread sleeps or gains CPU
time. The whole access then counts as a wait.

`TimedControlBlocksTest`, two runs on a busy machine:

| Injected | Counted | Longest elapsed |
|---|---|---|
| 100 sleeps of 6 ms | 100, 99 | 9.2, 9.8 ms |
| 100 spins of 6 ms | 95, 70 | 11.8, 8.3 ms |
| Yielding to 64 spinning threads, with collections (one run) | 0 of 22,179 | 80 ms |

A wait is missed when the inspector gets no core in time, so a single wait just above 5 ms can pass; a repeated one cannot.

**A wrong guess:** that a real access could never look like a wait. One run showed a wait of 4.8 ms. I did not find which of two causes
it had: the JVM generating classes for a `VarHandle` during its first calls, or a thread sleeping on one of the JVM's own locks. The
decorator now makes 1,000 accesses before it times any, and a sleep counts only if Java also calls the thread blocked or native. A stall
logs its stack.

**The comparison on a shared machine.** At a load average of 180 on 32 cores, the comparative check counted 12 and 332 writes in two
runs whose direct measurement showed no wait. It had judged the cores idle, because it summed only the run's own processes. It now
reads the whole machine's load too. An independent review called that a loosening after failed runs, so it was reverted.

**The surge after a service fault.** `overlapping-faults.toml` counted 12, 34 and 0 writes in three runs, with no direct wait. In the third,
a restarted service released 367 held writes within 250 ms, at a median of 73 ms, while a standby happened to be cut off: 60 of one
stream's 227 writes were slow. The check excused the writes that the service had held, but not the later steps of their chains. Commit
2a0a93a excused those for one second, and was [reverted](test-changes.md) as a loosening. That this explains the first two runs is likely, not shown.

## The failed latency checks on separate machines

2027-01-08. **No check was changed.** `measure-hosts --no-backup` now keeps the phases of the backup's faults, so that a control run gets the same comparisons.
I also split the recorded latency by source host and second.

**`single-faults.toml`.** Three of four failures were in the phase of the killed agent, which starts 7.7 s after a queue server is killed.

| Setup | Runs | The queue is slow after its kill for | Failures |
|---|---|---|---|
| Two queue servers, `--no-backup` | 3 | 7 to 8 s | 0 |
| Two queue servers, with backup | 10 | 8 to 9 s, in the three runs that I split | 3, all of the queue |
| Four queue servers on two hosts | 2 | 4 to 6 s | 1, of the database |
| Three queue servers | 6 | 5 to 6 s, in three runs | 0 |

A server at 150,000 messages a second drains its backlog about when the next phase starts, with or without backup. With backup it takes about a second longer,
probably because the agent reads the same surge on the same host. That is enough to cross the boundary, and no control run crossed it. The database's failure was one host
that became slow 11 s before an agent on another host was killed; it lost 11% of its CPU time to the hypervisor.

The fourth failure was in the phase of the killed leader, in a run with 12 s of warm-up. The queue is slow for about 2 s when the load first reaches the peak, with a p90 of up to
100 ms without backup too, and that fell into the phase. Published runs use three queue servers and 20 s of warm-up.

**A configuration edit.** Eight edits of a file with 1,120 streams, at 80% of the peak: the median latency was 9.0 to 9.9 ms in the 2 s after an edit, 8.7 to 9.5 in the next 2 s, and
9.1 to 9.7 otherwise. No check failed. At ten times the peak with 18 queue servers, the queue's median stayed at 11 to 15 ms across the edit in three runs, and no check failed.
The failed runs had 13 servers at 230,000 messages a second each, near the 250,000 at which one drains a backlog. I could not repeat those, so their cause is probable, not shown.
There was no run of the edit without backup.
