# KB256: a source did not withdraw the break of a stopped image

**Found by** an independent test of the operator's procedures, which tried the remedy of [KB22](kb22-idle-image-diverged.md).

**Symptom.** An image at the source's own location caused `diverged`, and was stopped. The intact source started, and stayed `diverged`.

**Cause.** `CopyTracker` withdrew a break only if its reporter had another location or ran beside the writer. Any other reporter may be an earlier process on the writer's own old disk.

**Fix.** A diverged source places no marker. So a reporter whose claim names another last marker than the writer's had another disk, and its break is withdrawn. Its claimed writes are reported first.

**Test.** `CloneIsolationScenarioTest.sourceWithdrawsTheBreakOfAStoppedImageAtItsLocation` was an expected failure. `withdrawalKeepsTheWritesOfAStoppedImageFlagged` checks the report.

**Cost and limit.** Writes that the image takes after its agent has stopped are flagged only by their proofs, like any clone's. An image with the writer's last marker may be the same disk, and still needs `reseed`.
