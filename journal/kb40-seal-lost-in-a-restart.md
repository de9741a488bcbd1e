# KB40: `promote --planned` could not finish after two restarts

**Found by** the project's own records.

**Cause.** A standby kept the proof that its seal request had lasted until the fence only in memory. After two restarts, the command exited with 2.

**Fix.** It stores that proof in `fenced-seal` once the fence is durable. With one standby lost and another damaged, [`crosscut recover`](kb2-old-standby-disk-voted.md) now lets `promote` run.

**Test.** `PromotionFaultScenarioTest.plannedSwitchoverCanBeRepeatedAfterTheFencedStandbysRestart`.

**Cost.** One small file. A standby that ends between its fence and that write, or whose disk is full, has no proof.

## A lost newest cut

**Cause.** The final cut was always the newest saved one, so only `restore` worked, with a new `cluster_id` and without a fence.

**Fix.** `--accept-loss-after` names the newest intact cut, and the committed watermark omits the later ones. The command checks that before and after its restore.
If a later cut is saved between that check and the fence, it promotes that cut and drops nothing. It refuses a directory with later writes, which applying the cut would delete.

**Tests.** `DamageScenarioTest.promotionContinuesFromTheNewestIntactCut`, which was the expected failure and now gives the consent; the checker exempts only the cuts
that it names. Also `DamagedExpiryScenarioTest.promotesAnIntactCutBelowTheFloor`, and `DamageTest` on real processes.

**Cost.** With the option, a promotion lacks announced cuts. It is a cold restore unless the warm copy is behind. A warm copy that has the lost cut cannot be promoted.
A catalog standby that missed the promotion needs an empty directory.
