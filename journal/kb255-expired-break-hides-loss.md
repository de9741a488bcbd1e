# KB255: an expired break excused a later loss

**Found by** an independent test of the core.

**Symptom.** A rollback was acknowledged, and its held cut had expired. An older image then took a row, and the cuts with the dependent message were not flagged.

**Cause.** The row's proof has the image's old epoch, so the agent asked whether the old break's last closed cut has it. An expired cut gives no verdict, and the agent asked for ever.

**Fix.** After three such answers, `EarlierLossDetector` reports a proof from before that cut which the service lacks.

**Test.** `ExpiredBreakScenarioTest`.

**Cost and limit.** As in [KB15](kb15-later-break-hides-loss.md), an old token can flag closed cuts. The flag takes about 4 s, and a client or a wait must present the proof to the service. An image
from between the old break's last closed cut and its reseed still counts as part of that break, whether or not the cut has expired: its proof does not precede that cut.
An independent test of the fix showed this: `RepeatedLossScenarioTest.writeToAnImageFromWithinAnAcknowledgedBreakIsFlagged` is an expected failure, and passes without the rollback. No fix was attempted.
