# KB256: a source does not withdraw the break of a stopped image (open)

**Found by** an independent test of the operator's procedures, which tried the remedy of [KB22](kb22-idle-image-diverged.md).

**Symptom.** An image at the source's own location caused `diverged`, and was stopped. The intact source started, and stayed `diverged`.

**Cause.** `CopyTracker` withdraws a break only if its reporter had another location or ran beside the writer. Any other reporter may be an earlier process on the writer's own old disk.

**State.** No fix was built. `reseed` and `acknowledge` with the intact source resume the backup, and leave false flags. The documented remedy now says so.

**Test.** `CloneIsolationScenarioTest.sourceWithdrawsTheBreakOfAStoppedImageAtItsLocation`, which is expected to fail.
