# Tracking PostgreSQL through JDBC

**Problem.** Rule 24 needs a WAL position after every reply, also an error, and a token before every commit. The server offers neither, and the
application's statements must behave as before.

## Options

| Question | Options | Choice |
|---|---|---|
| Where to read the position | Append a query to the application's SQL; read it only at the commit; a round trip of its own | Its own round trip. Appending breaks generated keys and the sequence of results. Reading at the commit misses an application that publishes what it has read while its transaction is open |
| Autocommit | Commit the token first; a transaction block | A block. A token that commits first cannot name its transaction, so the agent would count every write as untracked. The driver's BEGIN costs no round trip |
| Statements that refuse a block | A list of keywords; repeat after error 25001 | Repeat, because that error precedes any effect. `CALL` and `DO` fail only when they reach their COMMIT, after effects such as `dblink`, so they are never tried in a block |
| Position in an aborted transaction | A second connection; a savepoint for each statement; roll back, read, and fail again | The last. A second connection can exhaust the pool or reach another replica. Savepoints overflow the subtransaction cache at 64. It needs the name of the newest savepoint, so the wrapper follows them |
| Token, COMMIT and position in one round trip | JDBC; the driver's executor | The executor. If the position query is canceled, JDBC throws as if the commit had failed. The executor shows the COMMIT's status |
| Whose token is it | The WAL record's transaction id; an id in the message | In the message. Within a savepoint the record has the subtransaction's id, and COMMIT PREPARED runs outside its transaction |

## Wrong guesses

- A transaction block is not transparent. It activates the fetch size, so the commit closed cursors; and the driver adds READ ONLY for a read-only connection. Both have a special case.
- An error of the driver, such as `executeQuery` on an INSERT, does not undo an autocommit statement. The first correction committed after every error, and so replaced
  "terminating connection" by its own I/O error.
- A replica shows its timeline only to `pg_read_all_stats`, so its positions have history 0.

## Cost

One connection to PostgreSQL 15 with a synchronous replica, 1,500 autocommit statements a run, alternately, on a 32-core machine with a load average of 24. In µs:

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| INSERT, p50 / p99 | 978 / 2,750 | 651 / 2,287 | 784 / 3,327 | 928 / 3,249 |
| INSERT, wrapped | 2,226 / 4,990 | 1,434 / 5,543 | 1,358 / 5,767 | 1,861 / 3,483 |
| SELECT | 172 / 760 | 87 / 367 | 131 / 976 | 142 / 678 |
| SELECT, wrapped | 827 / 2,641 | 480 / 1,753 | 441 / 2,423 | 608 / 1,404 |

That misses the target of 1 ms at p99. Nothing is tuned: the server parses and plans the wrapper's statements each time. The first lead is to prepare them
when `prepareThreshold` allows it.

They are prepared now; [wrapper-speed.md](wrapper-speed.md) has the later figures.
