# KB253: a later disk loss reopened an acknowledged break

**Found by** an independent test of the core.

**Symptom.** After a source's disk loss and reseed, every cut since an earlier, acknowledged incident was flagged, including the new held one.

**Cause.** The standbys kept the old incident's proofs, and sent them to the new disk. It took them for new evidence, so the agent renewed the break.

**Fix.** `AbsentProofs` deletes a proof once an operator has acknowledged its break, if the proof was stored before that.

**Test.** `RepeatedLossScenarioTest.laterRollbackDoesNotReopenAnAcknowledgedBreak`.

**A second cause,** shown by an independent test of that fix: a client presented such a proof itself. Only the source's disk had recorded when a loss was first detected.
The writer now copies those records to the topology (`LossRecorder`, `KnownLosses`), and uses the earliest detection. `oldProofOfAClientDoesNotReopenAnAcknowledgedBreak` was an expected failure.

**Cost.** At most one topology change a second while new proofs arrive, and about 10 KiB for a source. A loss counts as new again if 256 newer ones evict it, or if a coordinator
of protocol 3 has dropped the list and the source's disk is lost before the upgrade ends.
