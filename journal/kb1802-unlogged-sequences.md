# KB1802: a restore reset unlogged sequences

**Found by** an independent tester of 8636c883. A logged table that takes its values from such a sequence got duplicates in the copy.

**Cause.** The sequence writes no WAL, and `BASE_BACKUP` sends only its initial fork. A role with only `REPLICATION` cannot read it in any way.

| Option | Result |
|---|---|
| Raise it above the column's maximum in the copy | Needs a running server before the first client, and misses a `nextval` that is no column default |
| Let the wrapper store the value with each commit | A catalog query for each commit. Misses other writers, and the value is trimmed with its WAL |
| Let the agent write the value into the WAL | A commit between the read and the message can use a higher one |
| Make the copy's sequence fail until `setval` | Stops applications that tolerate a reset |
| **Read it after each probe, and keep it in the marker** | Chosen. It is an upper bound for the cut, also after an extension |

**Fix.** The documented role is now in `pg_read_all_data`, which reveals nothing that a base backup does not. `SequenceReader` reads the values, and a delta stores them under `\0sequences`. The restore builds each
sequence's page. `recovery_end_command` installs it, because the server runs that after its reset and before it accepts a connection.

A session in another database would make `DROP DATABASE` fail, so it [ends within 2 s of that statement](kb2561-sequence-session-at-max-connections.md). A sequence with an exclusive lock keeps its previous value, because waiting would stop the cuts for a whole migration.

**Tests.** Three cases of `RestoreTest`, on a server with checksums: a seeding, an extended cut after a takeover with a locked sequence and a dropped database, and a sequence that follows the seeding.

**Cost.** Two catalog queries a second, and one connection to each other database every 10 s, at most one a second. A database with such sequences takes two queries for each cut, and about 40 bytes of the marker for
each sequence. The cuts wait if its connection fails. An earlier release cannot restore a cut that has any.

**What remains.** An existing role needs the `GRANT` that `doctor` names. The first sequence of a database is missing until the next search. A cut has at most 500, none of a template database, and can miss one whose file
is replaced between the probe and the read.

**Expected failure.** `RestoreTest.unloggedSequenceOfADatabaseThatTheAgentHasNeverOpenedContinuesInTheCopy`.
