# KB2203: a wait confirmed a commit that an old disk had lost

**Found by** a tester of the code after 8636c883. A volume snapshot from after the last marker looks like a crash. A position after the session's own synchronous commit was clamped to the run's end and taken as present, because a crash loses no such commit.
A canceled wait for a replica has the same effect after a failover (KB2206).

**Fix.** Every position beyond the end of its run is unverifiable: a wait is `UNPROVEN`, and a dependent write counts as untracked.
A lower bound in the token, such as the position of its message, would confirm more commits, but also those whose message is before the end and whose commit record is after it.

**Test.** `HistoryLossTest.synchronousCommitThatAnOldDiskLostAfterTheLastMarkerIsNotConfirmed`. `readOfAnotherSessionsLostCommitIsUnverifiable` had asserted the wrong verdict.

**Cost.** After a crash or failover under load, the last commit of a context can be `UNPROVEN` although it has survived.
