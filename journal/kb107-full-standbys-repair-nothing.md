# KB107: full standbys repaired nothing

**Found by** an independent test of the standbys.

**Symptom.** Each of three full standbys had a flipped bit in a different delta. `verify` failed, and `restore` refused the cuts as lost.

**Cause.** `Repairer` requested no delta while the node was full.

**Fix.** A full node repairs the saved cuts that it has begun to store, and all saved cuts once no more are saved. Without any free space it repairs up to
1/128 of its data, or 1 MiB of a small store, from the reserve file.

**Test.** `DiskCapacityScenarioTest.startsAndRepairsSavedDataWithoutFreeSpace`.

**Rerun.** The case passed once, and failed once in its set-up: agents now pause so promptly that the third standby can stay just below full.
A copy that lowers the limit from 40 to 38 MB after the uploads, so that all three are full, passes.

**Cost.** Repair can exceed `disk_limit_bytes` by that allowance.

**What remains.** `LossDetector` still intersects cuts, not deltas, so such cuts count as lost until one node has repaired its copy.

**An independent test of the fix** read the copy, and ran it. It only lowers the limit before the damage, still requires three full standbys, and has the same check, so it is as strict.

**Open.** `repairOfDamageStaysWithinTheDiskLimit` and `cutIsNotLostWhileEachDeltaHasAnIntactCopy` of `DiskCapacityScenarioTest` are expected failures. The second delays the repair by dropping its replies.

**2027-01-09: losses are intersected by delta.** A node that lacks cuts also reports its intact deltas, and how far its own state reaches. `CombinedCopies` follows the rule of a restore: one node's state at or above
the floor, and then each delta from any node. `cutIsNotLostWhileEachDeltaHasAnIntactCopy` passes. Expiry still waits for one node to have a cut whole. If every node has damage in the same delta or in its base,
the cuts still count as lost until a repair.

**The excess stays open.** The test leaves 15 kB below the limit and damages a frame of 30 kB. The log only appends, so the repair must exceed the limit or not happen. Rewriting the entry in place can tear its neighbours
in the same block, and punching a hole needs a stored count of the freed bytes. Neither was built.
