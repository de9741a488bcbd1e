# KB219: an automatic reseed dropped a clone's stored claim

**Found by** an independent test of the fix of [KB122](kb122-link-outage-evidence.md).

**Symptom.** A clone took a row during a link outage, and the source's agent lost its directory. The cuts after the reseed were unclosed and unflagged.

**Cause.** The agent compared no claim of an earlier generation, as if every reseed accepted a loss.

**Fix.** It skips only the claims, and the last writers, that precede the reseed after a break.

**Test.** `LinkOutageEvidenceScenarioTest.writesOfACloneAreFlaggedAfterAnAutomaticReseed`.

**Cost.** None.
