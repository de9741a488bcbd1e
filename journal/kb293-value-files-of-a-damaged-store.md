# KB293: a damaged state store kept overwritten values

**Found by** a run on a store with `state/damaged` ([KB136](kb136-unreadable-state.md)), whose value files kept growing.

**Cause.** A compaction rewrites only the oldest quarter of the value files. In such a store those belong to earlier runs, whose tables are not merged.

**Fix.** With the marker, a merge rewrites all values of its tables while a third of the value files' bytes is garbage.

**Test.** `DamagedTableTest.reopenedStoreFreesOverwrittenValues` had 4.2 MB of value files for 0.34 MB of live values without the fix.

**Cost.** Those merges write more. The files of earlier runs still free no space.

**Status stays `healthy` beside the marker.** That is right for the backup, whose cuts come from the log. A seeding reads the state, and so stops all cuts with
`source_damaged`, as [documented](../docs/guides/damage.md#at-a-source). `reseed` does not check the marker first.
