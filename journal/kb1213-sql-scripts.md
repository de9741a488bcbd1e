# KB1212, KB1213: SQL scripts in both PostgreSQL wrappers

**Found by** the developer of [the first fix](kb1213-jdbc-equivalence.md), as its remainder in Python. The Java cases showed while that logic was ported.

| Wrapper | Symptom | Cause | Fix |
|---|---|---|---|
| Python | A read after `LOCK` was stale if a script with a comment, a savepoint or a chained commit preceded it | Every semicolon split the text, and anything unclear was followed by the position's query | `sql_statements.py` splits as the server does, and `OpenTransaction` follows each statement |
| Python | `ROLLBACK TO s; ...; COMMIT` in a failed transaction stored no token | No query runs in that state | The wrapper performs the rollback first, as in Java |
| Python | An error after the application's own `SAVEPOINT` made the token incomplete | The savepoints were unknown | They are followed by name |
| Both | `LOCK ...; COMMIT` or `SET TRANSACTION ...; COMMIT` before the first query read stale data, failed, or stored no token | The token's query takes the snapshot | The wrapper runs the leading statements up to the last such one, then stores the token, and the script repeats them |
| Both | A retry with `ROLLBACK TO s; LOCK ...; COMMIT` read stale data | The token's query, and the `SELECT` that lets the transaction fail again, took the snapshot | That statement is a `SHOW`, and the token is omitted |

Inserting the token's query into the script would be exact, but it adds a result, and moves the positions in error messages. Only private members of both drivers could hide that.

**Tests.** `test_servers.py` has four cases, which all failed before. `DriverEquivalenceTest` and `TrackingDataSourceTest` have one each, and `test_sql_statements.py` covers the splitting.

**Cost.** One more round trip for such a script. In Python, an autocommit script without transaction control now runs in the wrapper's block, so it is tracked even with DDL.

**What remains.** A script that commits before its transaction has a snapshot stores no token, and counts as untracked, if its leading statements cannot run twice and would be changed by a query. Those have a savepoint,
`DEFERRABLE` or `SET TRANSACTION SNAPSHOT`, or are a JDBC batch. The wrapper prefers the application's right answer there.
