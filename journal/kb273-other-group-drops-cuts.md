# KB273: a returning standby outside group 1 does not offer dropped cuts (open)

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** A standby of group 2 had the only intact copy of the newest cuts, and was down during `promote --accept-loss-after`. It rejoined without a notice, and `restore --from` refused those cuts.

**Cause.** `PeerAdmission.findDroppedCuts` applies only to catalog nodes. A restore also needs a catalog node that lists the cut, and the other groups' shares, which nothing keeps. No fix was built.

**Test.** `DamageScenarioTest.returningStandbyOfAnotherGroupKeepsTheDroppedCuts` is expected to fail; the same scenario passes in group 1.
