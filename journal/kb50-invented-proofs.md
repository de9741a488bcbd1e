# KB50: invented proofs suppressed a flag

**Found** in the project's own records, and shown on real processes by an independent test of sources.

**Symptom.** While the agent was down, one wait with 16 invented proofs evicted that of a lost write.

**Cause.** Standbys could not verify proofs, and kept the newest 16.

**Fix.** They [verify them](kb10-refused-wait-flags-nothing.md), and keep the others apart. No proof evicts a proven loss.

**Test.** `LossEvidenceScenarioTest.inventedProofsDoNotEvictTheProofOfARefusedWait` was an expected failure.

**Cost.** Up to 16 hashes for each proof that a cut lacks; one for each timeline in practice.

**Rerun on 794c9a23.** The case passes in a copy with `--accept-flagged` and dffd5f36's client library for the payment. Today's library [sends a proof](kb11-write-dependencies.md), which flags the cuts before the trigger.
