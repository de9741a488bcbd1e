# KB2301: a FETCH from a held cursor adds no position

**Found by** a tester of the fix for [KB1213](kb1213-jdbc-equivalence.md), which caused it.

**Symptom.** A transaction started with `FETCH` from a cursor `WITH HOLD`. The token stayed empty and complete, and a cut had the dependent write without the fetched row.

**Cause.** `FETCH` takes no snapshot, so the wrappers assumed that it reveals nothing before its transaction's first query. A held cursor has rows of an earlier transaction.

**Fix.** `FETCH` and `MOVE` read a position, as in 8636c883.

**Tests.** `TrackingDataSourceTest` and `test_servers.py`.

**Second fix.** That query took the transaction's snapshot, so a later `LOCK` gave stale data. A held cursor's rows precede the position that the wrapper read after its commit, so the `FETCH` now adds the connection's last position, and runs no query.
`DriverEquivalenceTest.lockBeforeTheFirstQueryGivesTheNewestData` and `test_servers.py` show it.

**What remains.** The query is still needed for a `FETCH` within a string of several statements, and in Java if a connection fresh from a pool or an XA branch opens its transaction with another statement.

**Expected failure.** `SqlScriptTest.lockAfterAScriptThatFetchesFromAHeldCursorGivesTheNewestData`.
