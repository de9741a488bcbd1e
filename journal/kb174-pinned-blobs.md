# KB174. A stalled seeding could fill a source's disk

**Found by** an independent test.

**How it showed.** While the link was down during a seeding, deleted objects stayed on the disk until uploads failed.

**Cause.** An open snapshot kept every blob that was live at its position, and no limit counted those.

**Fix.** The trimmer counts them, and deletes them when they exceed the free space, as it does with the backlog. An agent that misses one finds its object overwritten, and
seeds again. `backlog_limit_bytes` does not apply, because a source that rewrites more than that during a seeding would never finish one.

**Test.** `SnapshotSpaceTest.overwrittenBlobIsFreedWhileASeedingIsStalled`.

**Cost.** Another seeding on a nearly full disk. The snapshot's links to `state/` still keep up to one copy of the store, which has the small objects.
