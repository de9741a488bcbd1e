# KB2561, KB2565, KB1802: a cut waited for an unlogged sequence, or repeated its values

**Found by** a [second reader](review-read-paths-kafka-postgres.md) of the [fix of KB1802](kb1802-unlogged-sequences.md), which caused the first two.

**Symptom.** Cuts stopped while a database with such a sequence had no free connection (KB2561), or was being copied or moved (KB2565). A locked sequence kept its earlier value, and a new or unreadable one had none, so the copy repeated values (KB1802).

**Cause.** A marker had either the exact value or a wrong one. The reader could only choose between waiting and being wrong.

| Option | Result |
|---|---|
| Read the file with `pg_read_binary_file` | No checkpoint writes an unlogged page, so it is stale |
| Raise the sequence above its columns in the copy | Needs a running server before the first client, and misses a `nextval` that is no default |
| Exhaust it in the copy | Stops every application with an unlogged table's `serial` |
| **Skip ahead** | Chosen. Sequences may have gaps |

**Fix.** Each read also stores a fallback: 2^30 values further, or half of the remaining ones. That fits an integer column. A cut that cannot read the sequence has the fallback, also after a takeover, and `restore` names it.
`pg_sequence` is public, so a role without the grant skips from the start value. A file that has just left the catalog keeps its fallback for one more read, because the cut can precede the drop.

The reader looks at `pg_locks` before it connects, and repeats a failed connection after a second, or after 20 times its duration. `SequenceScanner` finds a new sequence's initial fork and its commit in the proposal's WAL, so its own cut has it. After a restart or over 4 MiB of WAL, the reader searches up to 8 databases instead, and 2 a second on average.

**Tests.** `SequenceReaderTest.databaseThatRefusesOrBlocksASessionGetsAnEstimateUntilItIsReadable`, and three cases of `RestoreTest` whose assertions accepted the old behaviour: the locked sequence, the role without the grant, and the new sequence, for which the test no longer waits.

**Cost.** One more pass over up to 4 MiB of WAL in each proposal; not measured. About 11 more bytes of the marker for each sequence, which an earlier build cannot decode. A role without the grant now connects to each database every 10 s, or once a minute if that is denied.

**What remains.** Values repeat if production uses more than the skipped ones while the sequence is unreadable, beyond 500 sequences, and in a database that the role has never reached.
A new sequence waits for the periodic search if those searches miss it, or if it is copied with a database. A database lock that is taken while the agent connects delays one cut by `timeout_ms`.
