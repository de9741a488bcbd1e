# KB1205, KB1202, KB1211: a seeding or a quick restart made the markers forget a run

**Found by** an independent tester of 8636c883.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| KB1205: an asynchronous failover during a seeding gave no `diverged` | The seeding compared only the marker's nonce | `openSuccessorSnapshot` makes the checks of a proposal, in the session that then copies the files | `FailoverTest.seedingDoesNotAcceptAnAsynchronousFailover` |
| KB1013 and KB1014 after a seeding: a lost commit was only untracked | A snapshot's marker had no run ends | It inherits them | `HistoryLossTest.commitThatACrashLostBeforeASeedingIsMissing` |
| KB2303, from a tester of that fix: likewise if the server has discarded the WAL of the crash | No scan can find the run's end | The server's `pg_last_wal_replay_lsn()` gives that of its last crash. After a later clean restart it has none, and the dependency counts as untracked | `HistoryLossTest.commitThatACrashLostIsMissingAlsoIfTheServerHasDiscardedThatWal` |
| KB1202: a discarded position hid later reads | The history had no run, which [it now has](postgres-lost-commits.md). The script then showed a false flag: a position of a run between two markers was missing while it was beyond the WAL's end | After an end that has lost no commit, such a position is unverifiable, as it already was once the WAL had passed it | `HistoryLossTest.discardedPositionOfAnUnseenRunNeitherFlagsNorHidesALaterRead` |
| KB1211: a reader's position in a lost history flagged the cuts after each `acknowledge` | It was missing in every epoch | The seeding that accepts a loss lists the earlier runs as abandoned, and their positions are unverifiable. The break flags the cuts until it is acknowledged | `HistoryLossTest.positionOfAHistoryWhoseLossASeedingHasAcceptedIsNotMissingAgain` |

KB1211 had a cause in the agent too, for every external source: the proof of a cut's missing dependencies had a fingerprint of its epoch, so no waiver matched a later cut. Each missing dependency now has the hash of its stream, history and
position as its fingerprint, up to 32 in a cut. Waiving a whole history or all lower positions was rejected, because Kafka uses offsets again within one history. `MissingDependencyWaiverTest` shows it.
It also covers a replica's position in the lost history (KB2302), and an agent that restarts before the reseed and so knows no run to abandon (KB2304); a tester of the first fix found both. A replica's run is not abandoned, because it can continue in the new history.

Recording every run between two markers was rejected: it needs a scan of the whole backlog, and no record names a run.

KB1211's script needs `--accept-empty` in its `reseed`, because the old image has no rows, and that command has since begun to refuse an empty source. Its trigger and check are unchanged.

**Cost.** Up to 80 bytes in each marker after a divergence. A false token on a server that has restarted counts as untracked instead of flagging a cut.
