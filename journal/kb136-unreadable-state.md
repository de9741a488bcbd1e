# KB136. One flipped bit in `state/` kept a stand-in in a crash loop

**Found by** an independent test of the stand-ins.

**How it showed.** Overwriting a damaged object ended the object server, and every restart too. A transfer of a damaged row ended the database at each resend.

**Cause.** Applying a record reads the value that it replaces, to find an obsolete blob. That follows the log's sync, so every replay repeated the failure. A
read error of a write's own checks, or of its session's results, also ended the commit thread.

**Fix.** A read error before the record is appended is that request's `STORAGE_FAILURE`. An unreadable replaced value counts as having no blob. Unreadable results
of a session count as expired, so only resent writes fail, with an unknown outcome. A restore reports the same read error as damage of its output.

**Tests.** `DamagedDirectoryRestartTest.serverRestartsAfterADamagedObjectIsOverwritten` and `transferOfADamagedRowFailsAlone`, and
`ResendTest.unreadableSessionFailsOnlyItsResentWrites`.

**Cost.** The file of a large object whose reference is unreadable is never deleted.

**Still open.** RocksDB takes no writes after a compaction has met a damaged table (`DamagedTableTest`). Dropping the block would bring back overwritten values, so
the repair needs the keys from the backup. A start also fails if the checkpoint, a prepare or a partition's last message is unreadable
(`queueStartsWithADamagedLastMessage`), because serving without them could give wrong answers.
