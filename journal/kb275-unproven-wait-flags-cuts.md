# KB275: an unproven wait flagged closed cuts after a later disk loss

**Found by** a reading of the code during an independent test of the core, and shown on real processes by a test of the fix of [KB253](kb253-acknowledged-break-reopens.md).

**Symptom.** A wait for an old, saved write was `UNPROVEN`. The source later lost its disk while no client ran. Every cut since that write was flagged, including the held last closed one.

**Cause.** A standby passes a proof without a verdict to the service, which keeps more fingerprints. It kept that proof until its own restart, and sent it to the new disk too.

**Fix.** `AbsentProofs` deletes such a proof once the writer has had it for 1 s (`WriterRegistry`), and a further cut is saved.

**Test.** `UnprovenWaitScenarioTest`.

**Cost and limits.** The proof is then only in the service's directory. If the service stays down until that disk is lost, only another wait or an import presents it again.
A wait in the last second before the disk loss, or after it, still flags closed cuts, as in [KB15](kb15-later-break-hides-loss.md).
By a reading of `PublishedLog.forwardProofs`, a later proof replaces an earlier one in `forwarded-proofs`, even if a stopped service has not checked that.

**Open.** The simulator confirms that: `laterWaitKeepsAProofThatTheServiceHasNotChecked` is an expected failure. A disk rollback is normally not affected,
because the standbys recognize a proof of another run without its fingerprint.
