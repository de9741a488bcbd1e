# KB119: `verify` omitted the group of a held cut

**Found by** an independent test of topology changes.

**Symptom.** After a move, `verify` exited with 0 with a file that lacked the only group with a held cut.

**Cause.** It required only the sources' current and target groups.

**Fix.** It also requires every group that is responsible for a restorable cut, and names those cuts when it refuses.

**Test.** `VerifyGroupsTest`; without the fix `verify` is not refused.

**Rerun.** The case passes.

**Cost.** A group's tables must stay in the file until its cuts have expired.

**An independent test of the fix** read the change and found no fault. It did not run a move.
