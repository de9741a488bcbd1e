# KB276: a pause of a surviving standby blocked a failover

**Found by** an independent test of the last change for [KB2](kb2-old-standby-disk-voted.md), on real processes.

**Symptom.** The primary region and one standby failed together. A survivor was later paused for 5 s. It stayed `recovering`, and `promote` failed until `recover`.

**Cause.** `RollbackDetector` took the failed standby for current, because its watermark was. Without a primary, no watermark advances.

**Fix.** A third node also counts as absent if its last state precedes the reporting peer's previous one by over 1 s.

**Test.** `MemorySnapshotScenarioTest.pauseAfterTheLossOfThePrimaryAndAStandbyDoesNotBlockThePromotion` fails without the fix.

**Cost.** KB2's limit, a third node that was down at the snapshot and returned, also applies if no cuts were being saved then.
