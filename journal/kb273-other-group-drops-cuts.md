# KB273: a returning standby outside group 1 did not offer dropped cuts

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A standby of group 2 had the only intact copy of the newest cuts, and was down during `promote --accept-loss-after`. It rejoined without a notice, and `restore --from` refused those cuts.

**Cause.** `PeerAdmission.findDroppedCuts` applied only to catalog nodes, because the others cannot tell which cuts were announced. A restore took its watermark only from the catalog.

**Fix.** A `Promotion` records that it drops lost cuts. A node of another group that has missed its fence and stores such a cut adopts no further state (`DroppedCutGuard`), and status names the cuts.
While such a node is recovering it refuses a fence, which a queued request could otherwise deliver first. `restore --cut N --from` uses that node's watermark, with the catalog's breaks and floor.

**Tests.** `DamageScenarioTest.returningStandbyOfAnotherGroupKeepsTheDroppedCuts` fails without the fix. `DroppedGroupCutsTest` restores such a cut on real processes.

**Cost and limits.** One optional field. The node needs an empty directory to rejoin, also if the lost data was another group's. The other groups' shares expire with the final cut.
A node still discards the cuts if it returns between the fence and the commit, or starts after a further promotion.
