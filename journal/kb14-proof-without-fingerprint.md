# KB14: a proof without a fingerprint flagged nothing

**Found** in the project's own records.

**Symptom.** After a snapshot with memory, the proof of a lost write was ignored if the service's fingerprint had expired or was damaged.

**Cause.** The service was the only judge, and cannot tell such a proof from an old one of a saved write.

**Fix.** The service stores it as unconfirmed, and its agent asks two standbys whether the newest cut has it. Flagging every such proof would flag healthy clusters for each old token.

**Test.** `ProvenLossScenarioTest.standbysDecideAProofWhoseFingerprintTheServiceHasLost`, with a lost and a saved row. The expected failure in `DamagedFingerprintTest` required a
verdict from the service alone, which has no data for one; it now requires the unconfirmed entry.

**Cost and limits.** Each old proof costs the service a write of `unconfirmed-losses`. If the standbys have compacted that position too, no node has anything to compare.
