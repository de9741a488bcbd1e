# KB74: the check of P1 counted copies that no longer existed

**Found by** the project's own records.

**How it showed.** `GroupImage` accepted a cut whose copies were all lost. It counted a lost disk's watermark for the rest of the run, and its condition for a damaged one had no test.

**Why one lost copy must count.** A disk can fail just after its node has acknowledged a cut, and no message can tell that from a failure just after the cut was saved.
So "two intact copies at all times" is false for every protocol. What must hold is that two disks had the cut, and that the product deletes neither.

**Fix.** Some disk must still store each restorable cut. A lost watermark counts only until its node has recovered, because the node then reports its lower one.

**Tests.** In `FileDamageScenarioTest`: `checkerRejectsACutWhoseCopiesAreAllLost`, `watermarkOfALostDiskCountsAsACopyOnlyUntilTheStandbyHasRecovered`, and a new
assertion on `needsBothPeers`. The stricter check exposed no bug in the product.

**What remains.** An old disk that never persists `needsBothPeers` keeps its excuse. Each standby alone must still restore every cut at the end of a run.
