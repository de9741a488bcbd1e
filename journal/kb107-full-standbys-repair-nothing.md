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
