# KB37. A hold on a lost cut filled the standbys

**Found by** the seeded simulation.

**Cause.** The hold's base could not be built, so its remaining deltas stayed, and with them all later data in the shared log.

**Fix.** `LostHolds` deletes that input once the node is over half full, and for 10 s all three nodes have reported the cut as missing and both peers
have answered its repair requests without a frame. Reports alone would not do, because nodes that each lack a different frame can repair the cut.
The hold stays, and its cut stays listed as lost.

**Test.** `DamagedExpiryScenarioTest.holdOnALostCutDoesNotFillTheStandbys`. The checker's images count a destroyed frame as a copy, so P1 now exempts a cut below
the floor that needs a frame destroyed on every disk, once readers report it as lost.

## Overlapping restores

**Cause.** Each restore's lease kept the floor where the previous one had kept it.

**Fix.** Once a full node requests a floor, `LeaseFloorLimit` waits only for the leases of that moment. Later ones keep their cuts, and stop the floor after it has moved.

**Tests.** `ProtectionExpiryTest.overlappingRestoresDoNotStopExpiry`, whose standbys are now full, and `restoreStopsTheFloorOfFullStandbysAfterAtMostOneMove`.

**Cost.** Such a later restore reads its unfinished sources again, once. No cut is saved until the earlier restores end.

## What remains

A provisional hold needs space for a copy of the data, and deleting unsaved data needs all three catalog nodes ([why](simulation-full-standbys.md)).
`FullStandbyScenarioTest.resumesWhileACatalogStandbyIsDown` is the expected failure. [Lost cuts](kb224-full-standbys-with-lost-cuts.md) have similar limits.
