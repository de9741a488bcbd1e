# KB226: `stranded --cut` called a wrong list complete

**Found by** an independent test of the fix of [KB129](kb129-stranded-unsaved-timeline.md), which caused it.

**Symptom.** For a promoted disk from before its first marker, it listed a saved row as lost, omitted the lost ones, and exited with 0.

**Cause.** The absence of a marker was taken as proof that the timeline saved no cut.

**Fix.** Such a log is still listed from its start, but as incomplete. A merge with the standbys removes that problem if the final cut has nothing of the source.

**Test.** `ReconciliationTest.printedCutListsTheWritesOfATimelineWithoutASavedCut` has such a disk. It required exit code 0 without the standbys, which was this bug, and now requires 1, and 0 from the merge.

**Cost.** Without the standbys, that list is never complete.
