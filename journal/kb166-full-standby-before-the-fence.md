# KB166: `promote` fenced with one standby full and one lost

**Found by** an independent test of the standbys.

**Symptom.** `promote` fenced the primary and timed out with `does not store cut N`, without naming the full disk.

**Cause.** Only the final cut was checked on two standbys, and that is chosen after the fence.

**Fix.** `Promoter` makes the same check for the newest cut before the seal, and again between the seal and the fence. Its error names each full
standby and the remedy.

**Test.** `PromotionSafetyTest.nothingIsFencedWhileOneOfTheLastTwoStandbysIsFull`, which also tries the remedy. Without the fix the state is `promoted`.
The case and its control pass.

**Cost.** One round trip. The failover still needs space on the second standby.
