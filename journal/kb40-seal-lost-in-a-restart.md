# KB40: `promote --planned` could not finish after two restarts

**Found by** the project's own records.

**Cause.** A standby kept the proof that its seal request had lasted until the fence only in memory. After two restarts, the command exited with 2.

**Fix.** It stores that proof in `fenced-seal` once the fence is durable. With one standby lost and another damaged, [`crosscut recover`](kb2-old-standby-disk-voted.md) now lets `promote` run.

**Test.** `PromotionFaultScenarioTest.plannedSwitchoverCanBeRepeatedAfterTheFencedStandbysRestart`.

**Cost.** One small file. A standby that ends between its fence and that write, or whose disk is full, has no proof.

**Still open.** If no standby has an intact copy of the newest cut, `promote` refuses before the fence, and only `restore` works. Promoting an older cut would drop
announced cuts, which rule 16 forbids, so it needs a new command with the operator's consent. `promotionContinuesFromTheNewestIntactCut` is the expected failure.
