# The Raft library

## Problem

Three coordinators must agree on each epoch record, as often as every 10 ms, and replace a failed leader
quickly: the time without epochs adds directly to the loss window. The same code has to run in the
seeded simulation, and a [restart gate](restart-gate.md) has to sit between the library and the network.

## Options

| | Ratis 3.3.1 | MicroRaft 0.9 |
|---|---|---|
| Commit | 2.4 ms | 2.4 to 3.0 ms median, including the push to the agent |
| Failover, median | 237 ms | 161 ms after SIGKILL, 211 ms after SIGSTOP |
| Threads, clock, sockets, files | its own | all passed in |

**The Ratis figures were measured by others**, with its Netty transport, and were not repeated. They are
not an alternating comparison, and only show that the two are in the same range. MicroRaft won because it
runs unchanged in the simulation. That paid off at once: see the defects below. Its cost is that we write
the store, the wire format and the transport.

## Measurements

Three JVMs on loopback and one disk, 10 ms epochs, on a shared 32-core machine:

    mvn -pl coordinator -am test -Dtest=FailoverBenchmark

Commit latency runs from the leader's clock reading to the record's arrival at an agent. Failover time is
the longest gap between two arrivals, so it includes up to one 10 ms interval. Each failover starts about one
second after the previous leader has rejoined, so after SIGKILL one or both survivors are cold JVMs.
All times are in ms.

| Version | Commit p50 / p99 / max | SIGKILL p50 / max | SIGSTOP p50 / max | Failovers |
|---|---|---|---|---|
| Timeouts follow the worst recent batch | 2.4 / 3.9 / 38 | 134 / 463 | 207 / **5,146** | 20 + 20 |
| The estimate at most doubles per batch | not kept | 156 / **1,277** | 202 / 448 | 15 + 15 |
| Pre-vote tie-break (current); load average up to 25 | 3.0 / 5.8 / 34 | 161 / 197 | 211 / 375 | 20 + 20 |
| Current, on two cores with four busy loops; load average 47 | 18 / 75 / 183 | 784 / 1,140 | 247 / 490 | 3 + 3 |

On the two starved cores the longest gap without a fault was 183 ms, and the group was still in term 2 after 2,500
epochs. Another such run reached term 10 in 3,500 epochs, with no commit above 144 ms; its gaps were not
recorded. That run and one more hit our time limit before their failovers finished: there one SIGKILL and restart
takes about 20 s.

In the one run where we listed the slow commits after warm-up, they were at the snapshots: 36 ms for the first
(cold code) and 15 ms for the second. Those snapshots held 2,048 and 4,096 records; a full one (1.06 MB) was
not timed.

## Time

MicroRaft's heartbeat period and timeout are whole seconds. Its clock and timers therefore run 40 times
as fast as real time: a heartbeat every 25 to 37 ms, a timeout of 175 ms, an election retry after 50 to 75 ms.
When the leader's connection closes, the followers treat the timeout as elapsed. A false alarm at one
follower costs nothing, because the other rejects its pre-vote.

Fixed timeouts this short cannot elect anyone once a vote's fsync takes longer than the retry. So members
report how long their batches take, and each timeout is at least five times the latency of the fastest
majority. One slow member does not lengthen them, so a leader with a hung disk is still replaced quickly. In
the simulation the group keeps one leader with 20, 100 and 400 ms per fsync on every disk. We rejected, without
building it, a backoff on failed terms: an isolated candidate raises its term forever, and would return with
the longest timeouts.

Wrong guesses:

- *Three times the batch latency is enough.* It passed on the one seed that the test used, until an unrelated change
  shifted the timing, and on another seed the group did not converge with 400 ms fsyncs. A round trip can wait for
  four batches. With five times the latency, 20 seeds pass at each fsync time.
- *The worst recent batch is a good estimate.* A SIGSTOP inside a batch looks like a slow disk. That is our
  explanation of the 5.1 s failover; it did not recur once a sample could at most double the estimate.
- *Jitter prevents tied votes.* A cold JVM needs 10 to 20 ms for its first vote, as much as the jitter, and
  reports 50 to 130 ms of latency, which stretches the retry. In one trace 4 of 16 failovers tied, and three of
  those took 518 to 694 ms. Now, of two simultaneous pre-candidates with equal logs, only the first by name is
  granted, and a tie that still happens is retried in name order.

## Threads

MicroRaft calls its store synchronously, so it runs on a worker, in batches. Messages leave only after the
batch. That lets a term and a vote share one fsync, and the leader's fsync overlap the followers'. The state
machine maps immutable states, so the event loop reads a state without locks.

## Defects in MicroRaft 0.9 that the adapter covers

| Defect | Found by | Remedy |
|---|---|---|
| A pre-candidate ignores the higher term in a rejection. If it has the only eligible log, there is never a leader. | Simulation of overlapping faults | Adopt the term |
| After a conflict the leader steps back one entry per round trip. With 400 ms fsyncs, nothing committed in 30 s. | Simulation of slow disks | The follower names its commit index, and the leader resumes there |
| It never steps back below the match index, so a wiped follower waits for the next snapshot. | Reading; a mutant confirms it | The same |
| A snapshot from a former leader is acknowledged to a null leader. | Its error log during simulation | Only a leader sends snapshots |
| A leader that steps down can acknowledge entries that it has not flushed. | Reading | Flush before every message but a leader's append |
| It logs and ignores an exception from the state machine. | Reading | Stop the node |

The first three need its `impl` package, which only `RaftDriver` uses. Check them when upgrading.

## History of epoch records

Agents that were away need old records from whichever coordinator answers first, so the history is part of the
replicated state. Encoding 36,000 records at each snapshot would stall commits. Instead each 128 records are
deflated once, and a snapshot copies the blocks: 1.06 MB for about 37,000 synthetic records.

## Four more defects

Each was confirmed in the source of MicroRaft 0.9, and has a case in `LibraryLimitsTest` that failed before.

| Defect | Before | Remedy |
|---|---|---|
| `RaftNodeStatusAwareTask` only logs an `Error`. After one in a checkpoint, the retry found its entry already removed from memory, and cleared the acknowledged tail | The member ran on in 10 of 10 seeds, and 2 lost commands | The store latches any `Throwable`. After each batch the member also compares the library's last index with the store's, and its applied index with its commit index |
| `InstallSnapshotResponseHandler` ignores a request unless it answers the latest offer, which is repeated every 50 ms | A follower 80 ms away never caught up | `SnapshotTransfer` serves requests itself |
| A snapshot is one message, and a flush is one log entry | 33 MiB and 20 proposals of 4 MiB crashed the leader | Parts of 512 KiB; a flush after each 4 MiB |
| `RaftLog.truncateLogEntriesUntil` visits every index up to an installed snapshot | Index 2^50 did not finish | The follower stores the snapshot, and restores a new node from it |

The library's own chunks would have fixed the size alone. They need a store for partial snapshots, and keep the other two defects. Sending
sequence number 0 would have fixed the stale request alone, but each repeated offer would then fetch the whole snapshot again. One part is in flight at a
time, which allows 6 MB/s at 80 ms; real snapshots have about 1 MB.

The log between two snapshots is on the heap, so 32 MiB of commands also cause a snapshot ([KB2442](kb1029-kafka-marker-size.md)).
