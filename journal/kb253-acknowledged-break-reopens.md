# KB253: a later disk loss reopened an acknowledged break

**Found by** an independent test of the core.

**Symptom.** After a source's disk loss and reseed, every cut since an earlier, acknowledged incident was flagged, including the new held one.

**Cause.** The standbys kept the old incident's proofs, and sent them to the new disk. It took them for new evidence, so the agent renewed the break.

**Fix.** `AbsentProofs` deletes a proof once an operator has acknowledged its break, if the proof was stored before that.

**Test.** `RepeatedLossScenarioTest.laterRollbackDoesNotReopenAnAcknowledgedBreak`.

**Cost and limit.** No cost. A client that itself presents such a proof to the new disk still renews the break, because the agent cannot tell it from a clone's further write.
An independent test of the fix showed this: `oldProofOfAClientDoesNotReopenAnAcknowledgedBreak` is an expected failure, and passes without the rollback. No fix was attempted.
