# KB3: an old catalog log undid a hold or a promotion

**Found by** the project's own records ([restart-gate.md](restart-gate.md#the-gate)). In an independent test a hold vanished, and after a promotion the old
primary got a wait confirmed.

**Cause.** As [KB2](kb2-old-standby-disk-voted.md), for the Raft log in `catalog/`. Unlike the coordinators, the catalog has no witness outside its group.

**Fix.** That log has a `ContinuityRecord` of its own, and is stale without its proof. After `crosscut recover`, the two members skip 65,536 terms. Otherwise the absent
member could return with a later term than the old disk remembers, win an election, and undo their promotion.

**Tests.** `OldStandbyDiskScenarioTest.catalogCommitsNothingWithoutTheStandbyThatHasAHold` and `diskFromBeforeAPromotionSavesNoCutOfTheEndedTimeline` failed without the fixes of KB2
and KB3, with "the announced cuts went back". `AbsentStandbyScenarioTest.returningLogOfALaterTermDoesNotUndoThePromotion` fails without the skipped terms.

**Rerun.** The promotion's case and control pass unchanged. The hold's script requires `retention lower` to succeed while the third standby is down, which is now refused.
A copy starts that standby after a refusal, and repeats the command. It passes as case and as control.

**Cost.** That of KB2.

A returning standby could then [replace newer holds](kb189-hold-after-recover.md).

**An independent test of the fix** is described with [KB2](kb2-old-standby-disk-voted.md). The changed script is as strict: it starts the third standby early only after a refusal, and still requires the held cut to restore below the floor.
