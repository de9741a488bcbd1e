# KB260: a promotion dropped a repair and kept its acknowledgement

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** After a break, an operator repaired production and ran `acknowledge`. The cuts with the repair were lost, and `--accept-loss-after` promoted an earlier, flagged one.
The new timeline had a row without its receipt, no flag, and confirmed waits.

**Cause.** The catalog kept an acknowledgement whose cut the promotion had removed.

**Fix.** `CommitPromotion` removes the acknowledgements above its final cut. The leader also places no acknowledgement or hold on such a cut while its own watermark still has it.

**Test.** `DroppedAcknowledgementTest` fails without the fix.

**Cost.** The operator repairs and acknowledges again. A catalog member of protocol 3 does not remove the acknowledgement from its own state.
