# KB44. A repair exceeded `disk_limit_bytes`

**Found by** the seeded simulation, at up to 120% of a 2 MB limit.

**Cause.** A repair stopped only once the durable data had reached the limit. The replies in flight and the node's metadata came on top.

**Fix.** A long repair counts the frames that wait for the disk, and stops short of the limit by 1/128 of it; on a small disk by 1 MB or an eighth.
A full node can still fetch that amount to repair damage, also above a limit that was lowered.

**Test.** `DiskLimitScenarioTest.repairStaysWithinTheLimit`.

**Not measured.** Compaction of growing data was run at a third of the peak only.
