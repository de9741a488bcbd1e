# KB24: evidence of a loss was forgotten

**Found** in the project's own records, and shown on real processes by an independent test of sources.

**Symptom.** While the agent was down, a rolling restart of the standbys or damage to `lost-writes` dropped a lost write's proof.

**Cause.** Standbys kept refused proofs in memory, and the service took a damaged file for an empty one.

**Fix.** Standbys [store the proof and the loss](kb10-refused-wait-flags-nothing.md). The service keeps two copies, and flags every cut if both are damaged.

**Test.** `proofOfARefusedWaitSurvivesARollingRestartOfTheStandbys` and `proofSurvivesDamageOfItsFile` in `LossEvidenceScenarioTest`, and `ProvenLossScenarioTest`.

**Cost.** A new file, `evidence`, on each standby.

**Rerun on 794c9a23.** Both cases pass in a copy with `--accept-flagged` and dffd5f36's client library for the payment. Today's library [sends a proof](kb11-write-dependencies.md), which flags the cuts before the trigger.
