# KB217: a damaged fingerprint made an idle source diverge

**Found by** an independent test of the fix of [KB23](kb23-damaged-fingerprint.md).

**Symptom.** One flipped bit in the last, saved block of a log stopped all cuts with `diverged`.

**Cause.** The agent, and a restarting service, still compared that fingerprint without the block's checksum.

**Fix.** A mismatch counts only if the checksum is valid. Otherwise the position is verified by its run, and later markers at it keep the earlier fingerprint. A service that starts
with a damaged last block appends an empty one, because it would otherwise sign the wrong fingerprint.

**Test.** `damagedFingerprintAtTheEndOfTheLogChangesNoMarker` and `restartedServiceProvesNoDamagedFingerprint` in `DamagedFingerprintTest`.

**Cost.** A mismatch, and a start without a replay, read the headers of one segment.
