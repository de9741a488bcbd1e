# KB2303: a lost asynchronous commit is only untracked after a further restart

**Found by** a tester of [the fix of KB1205](kb1205-postgres-runs-and-seedings.md).

**Why it stays.** The server crashes, loses an asynchronous commit, discards that WAL, and restarts. The control file then has only later checkpoints, and `pg_last_wal_replay_lsn()` is null. Two clean restarts leave the same state.
The agent can only call every such position lost, which is a false loss after ordinary restarts during an outage, or unverifiable, as it does. No wait is confirmed for it, and status counts the write.

**Test.** `HistoryLossTest.commitThatACrashLostIsMissingAfterItsWalIsDiscardedAndARestart` is expected to fail.
