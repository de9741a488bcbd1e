# KB2568: a Raft leader could not update a follower

**Found by** a [review](review-read-paths-kafka-postgres.md) of the snapshot by size.

**How it showed.** In the simulator, a member restarts from a snapshot, leads, and takes the next snapshot by size. A follower that needs an entry before the first snapshot then gets nothing:
`sendAppendEntriesRequest` throws a `NullPointerException`. With the third member down, nothing commits.

**Cause.** MicroRaft 0.9 retains a tenth of the snapshot interval, 204 entries, before each snapshot. `RaftLog.truncateLogEntriesUntil` sets the head to that index without comparing it with the present head.
If two snapshots are closer, the log claims slots without an entry. That needs no restart: a leader whose followers are current retains nothing, and a snapshot by count can follow one by size at once.

| Option | Verdict |
|---|---|
| Delay the snapshot by size | It misses the snapshot by count after an installed or restored one, and 204 entries can have 800 MiB |
| Restore the node from its storage | A leader would lose its role |
| Correct the head after each snapshot | Chosen. MicroRaft reports the snapshot synchronously, before it reads the log again |

**Fix.** `RaftDriver.trimLogAfterSnapshot` moves the head to the first slot with an entry. It also retains at most 32 MiB, which ends the remainder of [KB2442](kb1029-kafka-marker-size.md): markers of 2 MiB would have exhausted the heap. No test measures that heap.

**Test.** `LibraryLimitsTest.restartedLeaderUpdatesAFollowerThatLacksItsFirstSnapshot` fails with that exception without the fix.

**Cost.** The ring buffer is a private field of `RaftLog`, and is read through a `VarHandle`. A release of MicroRaft without that field fails every test of the module.
