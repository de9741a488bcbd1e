# KB2561: a server at `max_connections` stopped all cuts

**Found by** a [second reader](review-read-paths-kafka-postgres.md) of the [fix of KB1802](kb1802-unlogged-sequences.md), which caused it. It was in no release.

**Symptom.** A database other than `database` has an unlogged sequence, and the server has no free connection. Each proposal then failed with SQLSTATE 53300.

**Cause.** `SequenceReader` replaced its session in that database every 2 s, so that `DROP DATABASE` could succeed. An application could take the connection in between.

**Fix.** It keeps the session, and every 2 s closes it only if `pg_locks` shows a share or exclusive lock on the database. A drop, rename, move or copy has that lock while it waits for sessions.

**Tests.** `SequenceReaderTest` sets the database's connection limit to 0, which failed before the fix, and then drops the database during reads. `RestoreTest.roleWithoutPgReadAllDataSavesARestorableCut` covers the role of 8636c883, which reads no sequence.

**Cost.** One query of `pg_locks` every 2 s for each such database, instead of a new connection.

**What remains, from reading.** The server ends the session after 2 s without a proposal, so that a frozen agent cannot block a drop. The cuts then wait for a free connection. Keeping the previous values instead would give duplicates in the copy.
