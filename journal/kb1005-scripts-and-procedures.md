# KB1005, KB1212: scripts, procedures and DDL counted as untracked

**Found by** reading the project's records; these were the remainders of [earlier](kb1213-jdbc-equivalence.md) [fixes](kb1213-sql-scripts.md).

**Cause.** A token names its transaction's id, and these calls had none when it was stored. The token still preceded the commit, so the cut was closed, but the agent could not know that.

| Call | Fix |
|---|---|
| `INSERT ...; COMMIT` | The wrapper starts the transaction if necessary, and assigns its id |
| `BEGIN; ...; COMMIT` in autocommit mode | Likewise. It removes the warning of the script's own `BEGIN`, and rolls back if a failed script has not reached that |
| A procedure with `committed_at`, such a comment or string, or a nested `CALL` | Only keywords count, and called procedures are inspected too |
| Autocommit DDL, `CALL` and `DO` in Python | They run in the wrapper's block as in Java, and again outside if the server refuses it |

A script with two transaction modes is no longer run in part before its token: the repetition would have failed.

**Tests.** `TrackingDataSourceTest` checks the tokens in the WAL, and compares errors, warnings and the transaction's state with the driver's. `test_servers.py` does the latter for psycopg, and `ApplicationTest` counts its untracked commits.

**Cost.** Up to three more round trips for such a script, and one warning in the server's log. A script that only reads before its `COMMIT` uses a transaction id.

**What cannot be fixed.** Concurrent DDL, a procedure that commits, and a script's later transactions get their ids inside the server, where the wrapper runs no code. A commit record names no session, except through
a replication origin, which needs a privilege and changes logical replication. The same statement of an unwrapped session at the same time therefore writes the same WAL. Crediting commits to a preceding token would hide that untracked write,
which is worse than counting too many. Only a script could be split or rewritten, and neither driver has a public way to merge or hide the results. `ClosureTest.statementWithSeveralTransactionsIsTracked` is expected to fail.
