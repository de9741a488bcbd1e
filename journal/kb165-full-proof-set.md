# KB165: imports displaced the proof of a lost write

**Found by** an independent test of source faults.

**Symptom.** A running client with 1,024 imported proofs never presented that of its lost row.

**Cause.** Replies and imports shared one bounded set. A forged import with the same connection id also replaced a proof.

**Fix.** A process keeps its replies' proofs in a second set, and each source has a reserve of 128 imports. Eviction was rejected, because any caller could trigger it.

**Test.** `ProofCapacityTest`; its first case was an expected failure before.

**Cost.** One more set update for each new proof, and at most 4,096 proofs in each set.

**Rerun on 794c9a23.** The case passes in a copy that restores with `--accept-flagged`. That is inconclusive, because the message's own proof may flag the cut too.
