# KB2301: a FETCH from a held cursor adds no position

**Found by** a tester of the fix for [KB1213](kb1213-jdbc-equivalence.md), which caused it.

**Symptom.** A transaction started with `FETCH` from a cursor `WITH HOLD`. The token stayed empty and complete, and a cut had the dependent write without the fetched row.

**Cause.** `FETCH` takes no snapshot, so the wrappers assumed that it reveals nothing before its transaction's first query. A held cursor has rows of an earlier transaction.

**Fix.** `FETCH` and `MOVE` read a position, as in 8636c883.

**Tests.** `TrackingDataSourceTest` and `test_servers.py`.

**Cost.** After such a `FETCH`, the wrapper's query has taken the snapshot, so `LOCK` and `SET TRANSACTION` must precede it.
