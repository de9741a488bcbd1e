# KB29: the last standby offered a cut that a promotion had dropped

**Found by** reading the simulation's checker, and shown by an independent test: `restore` returned a write that `wait` had reported as lost.

**Cause.** A standby that missed the fence can have saved cuts that no second node has. With both peers lost, `restore` took its newest.

**Fix.** A report names the newest cut that the node knows a peer to have persisted, which no promotion drops. Without a second standby, `--cut latest` and `--time` choose no later one,
and a warning names the newer cut for `--cut N`.

**Test.** `PromotionFaultScenarioTest.standbyThatMissedTheFenceOffersNoDroppedCut`, and the checker of every seed. Both test the bound that `restore` uses, since the watermark itself is unchanged.

**Cost.** A node stores a peer's watermark one batch after its own. After the loss of both peers, the default can therefore omit the last announced cut, until the operator names it.
