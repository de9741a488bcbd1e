# The stand-ins' commit path

**Problem.** 424,000 individually acknowledged, fsynced writes a second over 112 streams, obeying rules 2 to 6, on a
machine that also runs the backup and the load generator. All runs below shared a 32-core VM with other jobs (load
average 20 to 50), so trust large differences only.

## One log for each server, or for each stream

The design speaks of a log and a control block for each stream. A small program wrote 190 MB/s in total, one thread
and file for each log, with fdatasync at most every 2 ms. Three alternating runs of 2 s:

| Logs | fsyncs a second | Write and fsync, p50 / p99 | Cores |
|---|---|---|---|
| 7, one for each server | 3,259 to 3,280 | 0.7 / 1.5 ms | 1.0 to 1.4 |
| 112, one for each stream | 13,624 to 14,574 | 6.9 to 7.6 / 16 to 18 ms | 3.9 to 4.0 |

The shared log won by ten times in latency. It needs a shared clock, so that epochs never decrease along the log. That
only adds causal edges between a server's streams, which is always safe. In return a marker is one block boundary for
the whole host, and the control block's `committed_epoch` tells the agent that it need not search for it unless a later
epoch has arrived. The cost is that a slow write delays all streams of its server.

## Wake-ups cost more than records

The first version reached the peak, but took 11.5 cores. Per-thread counters showed the clients' socket writers making
45,700 context switches a second for 1.9 cores, two thirds of it in the kernel: a burst of 75 publishes woke a writer at
its first request. Two delays were varied, one run each, with `StandinBenchmark`:

| Client write delay | Minimum commit interval | Client cores | Server cores | Payment p50 / p99 |
|---|---|---|---|---|
| 0 | 0 | 4.9 | 7.9 | 22 / 83 ms |
| 0.1 ms | 1 ms | 4.3 | 7.2 | 23 / 51 ms |
| **0.5 ms** | **2 ms** | 3.9 | 6.5 | 23 / 40 ms |
| 1 ms | 1 ms | 3.7 | 6.5 | 30 / 57 ms |
| 1 ms | 3 ms | 3.5 | 6.2 | 26 / 43 ms |

The guess was that batching would halve the CPU. It saved a sixth, and a later 36 s run of the chosen values measured
4.5 and 7.2 cores, so the noise is nearly as large as the gain. The middle row was chosen because every write of an idle
system pays the delay too.

## Selector loops

At the peak with backup, the runner took 4.7 cores and the stand-ins 5.9, so every recovery saturated the machine. Counters by
thread showed 65,000 wake-ups a second in the two threads of each connection and in the access timer. The commit thread's profile
was full of cache misses on frames that another core had read: `String.<init>` alone had 5% of its samples.

| Threads | Before: cores, wake-ups a second | After | Change |
|---|---|---|---|
| Clients' readers and writers | 2.57, 36,600 | 1.08, 2,400 | Four shared selector loops that pause 0.5 ms between passes |
| Servers' readers and writers | 1.30, 18,700 | 0.27, 2,200 | One loop, which the commit thread runs itself while it is busy |
| Commit threads | 2.91, 6,400 | 1.88, 4,500 | Frames in its own cache; insert hints in the memtable; a list for a session's results instead of a tree; one wall-clock reading for each commit. Not measured apart |
| Access timers | 0.35, 9,300 | 0.17, 2,200 | Separate executors, because the two threads of a pool woke each other; 3 ms instead of 2 |

One run each, on a machine at a load average of 20 and of 90. In the second, threads waited for a core, which makes batches larger;
with more CPU the clients' loops take 1.2 to 1.4 cores and the commit threads 2.3. The totals are now 3.2 to 3.6 and 3.6 to 3.9 cores.

A paced loop on the server was not enough by itself: seven loops at 2,000 passes a second are as many wake-ups as the readers had.
A server with only the commit thread would answer no read during a slow fsync. So the loop's thread sleeps while the commit thread
keeps polling, and takes over after 10 ms. Each connection still has a thread, which runs only for uploads and back pressure.

A busy server now commits every 5 ms. The disk took about 0.1 ms for each request, and seven servers at 2 ms kept it too busy for
the fsyncs that a cut needs. The gain was not measured by itself, because other jobs shared the disk.

## Exactly once with bounded memory

Each request carries its session's first unanswered sequence, so the server keeps only the results that can still be
retried. Storing each result in RocksDB would double the puts. Expiring idle sessions would leave a server unable to tell
a forgotten retry from a new write. The table is instead a write-back cache: changed sessions go to RocksDB on eviction
and with each checkpoint, and the log after the checkpoint supplies the rest.

## Noticing a different log

A restarted server compares its log with the published position and fingerprint. These are two words, and a kill can
fall between the stores, which would look like divergence and stop the backup. The block keeps the previous fingerprint
too, and either may match. Recovery must first move the matching one into the field that the next publication preserves,
or a second kill loses it. `CutRulesTest` kills at every pair of steps.

One race remains. If someone deletes the block and the server restarts between an agent's placement of a marker and its
journal write, the new `open_epoch` is one too low. Closing it would make the server's start wait for the agent.

## Mutants

Each change was made in the real code, and these tests failed:

| Mutant | Caught by |
|---|---|
| Ignores the request's epoch | `recordFollowsTokenPreviousRecordAndOpenEpoch` and three more |
| Replies with the record's epoch | `everyKindOfReplyCarriesOpenEpoch` and two more |
| Reveals before publishing | `recordIsPublishedBeforeItIsRevealed` |
| Swaps the steps of rule 5 | `writeOutsideCutIsAcknowledgedWithLaterEpochWhereverItInterruptsMarker` |
| Always marks at `committed_position` | `markerPrecedesFirstRecordOfLaterEpochInSameGroupCommit` and one more |
| Publishes a record before its fsync | `writeIsInvisibleDuringItsSyncAndThenCarriesEpochOpenedMeanwhile` and one more |
| Trusts a block of an earlier boot | `rebootInvalidatesControlBlockUntilLogIsRecovered` and one more |
| Lowers `open_epoch` at a restart | `restartedServiceKeepsOpenEpochOfMarkerThatIsNotDurableYet` |
| Ignores the marker journal after a reboot | `openEpochStartsAboveDurableMarkersAfterReboot` |
| Forgets results during replay | `recoveryKeepsBlobOfUnacknowledgedCommitAndDeletesOthers` |

Shipping a marker before its fsync lies in the agent. A test written for "publishes before its fsync" missed that mutant,
because it interrupted only at control block accesses and none follows the publication. It was deleted.

## The resulting commit path

All streams of a server share one log, one hybrid clock and one control block. A commit thread takes the waiting
writes at most every 2 ms, or every 5 ms after a commit of 32 KiB or more, and then:

1. Answers retries from the session table, and gives each other write a timestamp above its token and the previous
   record, in an epoch that is at least `open_epoch`.
2. Appends the records, starting a new block when the epoch changes, and calls fsync once.
3. Stores `committed_position` in the control block.
4. Applies the records to RocksDB, where reads see them.
5. Sends each connection the log's new end as a proof, reads the clock and sends the replies.

While commits follow each other, the commit thread also reads the sockets. Otherwise, and when a commit takes over 10 ms, one
selector thread does. All clients of a process share up to four such threads, which send every 0.5 ms.

A marker is a block boundary, and is the same for all streams of the server. If an fsync fails, the server
acknowledges nothing more and reports the failure. A restart writes the unsynced entries again, because Linux has marked their pages clean.

`CommitLog` and `Trimmer` (the service's side) and `StandinSource` (the agent's side) start no thread, and reach RocksDB
only through `TrimmableState` and `StateReader`, so a simulation can drive them.
