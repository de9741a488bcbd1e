# KB279: a returning standby restored a dropped acknowledgement

**Found by** an independent test of [KB260](kb260-dropped-acknowledgement.md), on real processes.

**Symptom.** Only an absent standby had a repair and its `acknowledge`. After `recover` and a flagged promotion, it returned. The new timeline's cuts then had a row without its receipt, and no flag.

**Cause.** `Retention.addDecisions` united the acknowledgements of both sides.

**Fix.** A side that lacks the other's promotion contributes none above the final cut.

**Test.** `DroppedAcknowledgementTest.returningMemberDoesNotRestoreADroppedAcknowledgement` fails without the fix.

**Cost.** The operator repairs and acknowledges again.
