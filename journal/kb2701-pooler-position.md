# KB2701: behind a pooler, the psycopg wrapper read a position on another server

**Found by** an independent tester, with PgBouncer in transaction mode over two replicas. An unflagged cut had a receipt without the row that was read before it.

**Cause.** After an autocommit statement, the wrapper sent `COMMIT` and then the position's query. The pooler released the server in between, and a lagging replica answered.

**Fix.** One message has the `COMMIT` or `ROLLBACK` and the query, as in Java. That also saves a round trip.

**Test.** `test_autocommit_statement_reads_its_position_before_a_pooler_releases_it` in `test_servers.py`.

**What remains.** In both languages, a string that reads and commits gets its position in a later transaction. So does an explicit commit in Python, whose reads already have theirs; a pooler could hide a crash in that gap.
