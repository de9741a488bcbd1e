# KB280: a returning standby's floor expired saved cuts

**Found by** a reading of the fix of [KB279](kb279-dropped-acknowledgement-returns.md), and shown on real processes by an independent test of that fix.

**Symptom.** A survivor's disk was older than an absent standby's floor. After `recover` and `promote`, that standby returned. The final cut and the first cuts of the new timeline expired at once, within the retention.

**Cause.** The returning node refuses its peers' states, but they accepted its `Retention`, because it had the highest floor. The new timeline had reused the dropped epochs.

**Fix.** A standby ignores the retention of a peer of an earlier timeline whose floor is a dropped cut (`PeerAdmission.hasDroppedFloor`).

**Test.** `AbsentStandbyScenarioTest.floorOfAReturningStandbyAboveTheFinalCutIsNotAdopted` fails without the fix.

**Cost and limits.** That node's holds are then not merged.
[KB284](kb284-return-before-the-commit.md) covers a return between the fence and the commit, and holds of dropped cuts.
