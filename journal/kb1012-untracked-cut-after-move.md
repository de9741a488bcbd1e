# KB1012: the first cut after a move counted as untracked

**Found by** the simulation, whose checker then got an exemption.

**Symptom.** A source moved to a group without another source, while an earlier cut with an untracked write was unsaved. The first cut in the new group counted as untracked too, so an alert could flag closed cuts.

**Cause.** The new group's stored cuts start there, and `DependencyChecker` checked all unsaved deltas for the first cut of every range.

**Fix.** It does that only for a cut that can follow a gap. `CutCombiner` saves any other only after its predecessor, which the previous group has checked and counted.

**Test.** `UntrackedWriteScenarioTest.firstCutAfterAMoveDoesNotCountTheWritesOfItsUnsavedPredecessors`. The exemption in `UntrackedCutChecker` is gone, so every seed checks this too.
