# KB1209, KB1212 to KB1214, KB1005, KB2201, KB2206, KB2208, KB2209: the PostgreSQL wrappers

**Found by** an independent tester of 8636c883. KB1005 is from the project's records, and KB2201 to KB2209 from a tester of the Python wrappers.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| KB1212 | `ROLLBACK TO s; SELECT` in an aborted transaction added no position | No command in that state was thought to reveal data | A script is followed statement by statement. If it commits, the wrapper performs its rollback first, to store the token |
| KB1213 | A read after `LOCK TABLE` was stale | The position's query took the snapshot after `SET CONSTRAINTS`, `NOTIFY`, a script or `COMMIT AND CHAIN` | No query precedes the application's first. After a chained commit, the wrapper reads the position and chains again |
| KB1209 | A prepared autocommit statement failed after `ADD COLUMN` | The driver does not prepare again within the wrapper's block | The wrapper repeats the block once, for the driver's own condition |
| KB1214 | A query timeout or `cancel` did not end a deferred check | The wrapper's COMMIT followed the driver's timer | `CommitCanceler` |
| KB2201 | One thread's error undid another's acknowledged statement, in Python and Java | The other thread ran inside the wrapper's block | One lock for each physical connection |
| KB2206 | A commit whose wait for the replica was canceled counted as durable | The warning was ignored | Its position has the asynchronous bit |
| KB2208 | A fetch of a named psycopg cursor added no position | Its rows were thought to be of the snapshot of `DECLARE` | Each fetch reads one |
| KB2209 | A psycopg notify handler ran with a complete token | Only `notifies` recorded an omission | Each arriving notification does. One that arrives with the wrapper's own query is now dispatched at once |
| Leads | `getObject(column, Blob.class)` recorded nothing; an autocommit batch with `VACUUM` failed; a batch's deferred error was no `BatchUpdateException` | | Large objects are tracked; the batch is added again and repeated; the error is converted |
| KB1005 | `COPY`, `CALL`, `DO`, large objects and notifications were untracked | | They are tracked in Java, unless a procedure's body can commit. A streamed read makes the token incomplete only until its end |

**Tests.** `DriverEquivalenceTest` runs seeded calls with and without the wrapper while another session updates a balance, which shows when each snapshot is taken. It also has a directed case for each
changed result. `TrackingDataSourceTest` checks the tokens in the WAL, `WrappedMethodsTest` classifies every JDBC method, and `test_servers.py` covers Python.

**Cost.** A chained commit takes two more round trips, and an autocommit `CALL` reads its procedure's body. Each call of a large object and each page of a named cursor reads a position.
`unwrap(PGConnection.class)` returns a proxy, which can be cast to `BaseConnection` but not to `PgConnection`.

**What remains.**

- KB1011: an autocommit batch is atomic. The driver's is too, up to a few hundred statements, and the released documents promise it.
- A string with `BEGIN` and `COMMIT` follows its token but counts as untracked. Opening the transaction for it would add a warning, and break its isolation clause.
- Python did not split SQL, until [a later fix](kb1213-sql-scripts.md).
