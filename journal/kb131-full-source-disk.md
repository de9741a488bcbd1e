# KB131. A full source disk kept production down

**Found by** independent tests of the agents and of the stand-ins.

**How it showed.** After another program filled the disk, the backlog stayed and the server could not restart. An abandoned upload did the
same. An obsolete blob that exceeded the free space was kept for 5 s, which failed the next upload.

**Cause.** Raising the trim position replaced `history`, and a start wrote several files before it deleted any. A failed flush also ended
the trim, and spare segments were never freed.

**Fix.** A reserve file was rejected: another program, or the blocks that ext4 reserves for root, can take what it frees. Instead, nothing
is written before space is free. Recovery already takes an absent `history` beside its copy to mean "trimmed up to the last flush", so
deleting that file is a durable trim that needs no block. The running trimmer uses this when its write fails on a full disk.
`FullDiskRecovery` opens the state read-only before a start, and deletes spares, dead snapshots, uncommitted uploads and then the backlog.
It reads the unflushed log, so that it keeps an upload which only the log commits, and frees a blob which only the log replaces. The 5 s
allowance now applies to the limit alone.

**Tests.** `FullDiskTest` (4 cases) and `TrimmerTest.backlogIsDroppedWithoutAnyFreeSpace` failed with "No space left on device".
`TrimmerTest.deletedBlobAboveTheLimitWaitsBrieflyToBeShipped` asserted the allowance for the free space too, which was the bug; that half
became `deletedBlobAboveTheFreeSpaceIsDroppedAtOnce`, and failed without the fix. The three cases on real file systems and their controls
pass.

**Cost.** More reseeds on nearly full disks. A restart on one drops the backlog even if it is under a segment, and loses the fingerprints
that were not archived yet. Copy-on-write file systems, where a deletion or an overwrite needs space, were not tested.

**An independent test of the fix** overwrote objects while it filled the disk and killed the server, also during its start. In 13 complete
rounds on ext4 and tmpfs, every dump and restore had each acknowledged version. In one, the server could not start with 319 KB free. Both
runs ended in a further round, when a wait did not confirm a token after a reseed, although the status was healthy. Its reason was not
recorded; a write in a gap is documented as unproven. After a start has deleted replaced blobs, the agent logs intact objects as damaged
until it reseeds, which took 9 s. The change of `TrimmerTest` is as strict: the case above the limit is unchanged, and the other one
asserted the bug.

**A later discard of the log.** Such a start deletes only versions that a synced record has replaced, so it loses no current object. If the server ends before its next
flush and that record is then damaged, `--discard-log-from` cannot bring the earlier version back. Its reads fail, and the object can be written again
(`FullDiskTest.objectWhoseOverwriteIsDiscardedFailsItsReadsAndCanBeReplaced`). Flushing first would need the space that the deletion frees.
