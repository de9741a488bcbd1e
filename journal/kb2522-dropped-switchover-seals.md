# KB2522: a dropped switchover sealed production

**Found by** reading the [first fix](kb2522-dropped-standby-stops-cuts.md), and then shown in the simulator.

**Symptom.** `recover` dropped a planned switchover, and the old primary continued. When the omitted standby returned, every source was sealed until its agent restarted.

**Cause.** One standby's `TimelineSealed` suffices, so that an old primary which reaches only one stays sealed. Nothing could revoke it.

**Fix.** A switchover fences two standbys of each group. So the agent discards the message while two recovered standbys of the sender's group acknowledge its timeline without a seal request, which is the evidence that ends any other seal.
A standby that knows that its promotion is dropped no longer sends the message, so a later link outage seals nothing.

**Test.** Both cases of `DroppedPromotionScenarioTest.droppedSwitchoverDoesNotSealProduction` fail without the fix.

**Cost.** None in messages or files.

**Limit.** While the returned standby reaches no peer, and the agents reach no two others, they seal. They cannot tell that state from a valid switchover. The seal ends with the outage.
