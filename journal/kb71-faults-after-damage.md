# KB71: damage ended a seed's further faults

**Found by** an independent reading of the fault injectors.

**How it showed.** After damage to one file, a group lost no further data in that run. After the destruction of every copy of a frame, no promotion followed.

**Cause.** The checker did not know when file damage was repaired, or whether the newest cut needed the destroyed frame.

**Fix.** File damage counts as repaired once the node has persisted a later cut, needs no peer, has no damaged frame, and all three disks have every restorable cut.
Damage to a base's log is now tracked like that to the deltas. A promotion may start once the announced cut needs no destroyed frame.

**Test.** The seeded runs. Of 50 seeds with only destroyed frames, reseeds and promotions, all passed and 41 promoted. Seeds with only disk faults failed only
in the new check of [KB73](kb73-holes-in-a-log.md).

**What remains.** A promotion whose newest cut is lost needs `--accept-loss-after`. Only fixed scenarios run that.
