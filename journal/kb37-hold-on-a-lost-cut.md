# KB37. A hold on a lost cut filled the standbys

**Found by** the seeded simulation.

**Cause.** The hold's base could not be built, so its remaining deltas stayed, and with them all later data in the shared log.

**Fix.** `LostHolds` deletes that input once the node is over half full, and for 10 s all three nodes have reported the cut as missing and both peers
have answered its repair requests without a frame. Reports alone would not do, because nodes that each lack a different frame can repair the cut.
The hold stays, and its cut stays listed as lost.

**Test.** `DamagedExpiryScenarioTest.holdOnALostCutDoesNotFillTheStandbys`. The checker's images count a destroyed frame as a copy, so P1 now exempts a cut below
the floor that needs a frame destroyed on every disk, once readers report it as lost.

**What remains.** Overlapping restores stop the floor without end. Moving it would replace the data under the older restore, which would then start
again. A provisional hold needs space for a copy of the data, and deleting unsaved data needs all three catalog nodes
([why](simulation-full-standbys.md)).
