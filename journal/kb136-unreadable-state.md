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

**Compactions.** RocksDB takes no write after a compaction has met damage, and each restart repeated that compaction. The failed write now leaves `state/damaged`. With that
marker, RocksDB's own compactions are off, and `DamagedStoreCompactor` merges only the tables of the present run. Dropping the damaged block would bring back overwritten
values. Turning off `paranoid_checks` would also hide failed flushes. The cost is that the tables of earlier runs free no space. Test: `DamagedTableTest.reopenedStoreTakesWritesBesideADamagedTable`.

**A partition's last message** gives its next offset. If it is unreadable, only that partition now fails its requests (`queueStartsWithADamagedLastMessage`).

**Still open.** The server exits once, at the first failed compaction (`DamagedTableTest`). A start fails if the checkpoint is unreadable, or any block that the search for prepares reads (seen on real processes), also after `--discard-log-from`
has truncated the log as requested. A committed prepare that becomes unreadable keeps its rows locked. Serving without either could give wrong answers.
