# KB1502, KB1206: a flipped bit passed in the spool and in a copy

**Found by** an independent tester of 8636c883. A bit in the spool was shipped, and one in a copy's WAL ended the recovery early: 999 of 5,000 payments, with exit code 0.

**Cause.** `BackupDirectory` stored no checksum, and its scanner listed whatever files existed.

**Fix.** Each chunk and directory has an entry with a CRC-32C in `file-index`, each WAL entry one in `wal-index`, and `state.json` ends with its own. The scanner follows the indexes, so both the seeding and the verification of a copy check every byte.
The completion also verifies PostgreSQL's checksum of each record that the copy replays. One sum over all files was rejected: after a crash, the directory has more files than its durable state covers.

The index also keeps the paths off the agent's heap, and records whether a file came as a key, as in the backups of 8636c883, whose read-back digest would otherwise differ.

**Tests.** `DamagedCopyTest`.

**Cost.** About 50 bytes for each chunk, and one more read of the replayed WAL. An unfinished output or a spool of 8636c883 has no checksums, and is written again.
