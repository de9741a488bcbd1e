# KB2734: an old PostgreSQL disk was seeded silently once the marker's WAL was gone

**Found by** an independent tester. The server returned with an older disk while its agent was down, and then exceeded `max_slot_wal_keep_size`. The agent reseeded, and an unflagged cut lacked a saved receipt.

**Cause.** Only the marker's nonce proved the history, and a missing segment counted as a mere gap.

**Fix.** Without that WAL, a later run is diverged if its crash recovery ended before the marker, or if its transaction ids have not passed the marker's. The agent uses an id for each cut, so an old image is far behind.

**Test.** `HistoryLossTest.oldDiskIsADivergenceAlsoIfTheServerHasDiscardedTheMarkersWal`, with each kind of evidence.

**Cost.** An outage of over 2^31 transactions with a restart is a false divergence.

**What remains.** After a clean start or a further restart, and enough transactions, nothing on the server tells the two histories apart.

**Expected failure.** `HistoryLossTest.cleanOldDiskIsADivergenceAfterItHasPassedTheMarkersWalAndTransactionId`.
