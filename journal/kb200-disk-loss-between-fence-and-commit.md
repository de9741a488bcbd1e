# KB200: a disk loss between the fence and the commit dropped an announced cut

**Found by** reading the fix of [KB2](kb2-old-standby-disk-voted.md), and shown in the simulator only.

**Cause.** Two standbys are fenced at cut W, and the third alone has saved W+1. One of the two loses its disk before `promote` commits W. It adopts W+1, because it
may have announced that cut before the fence. A reader then announced W+1, and the commit dropped it.

**Fix.** A node that has caught up after a fence stores `recoveredAfterFence`, and its reports confirm no cut until the promotion is committed. `promote` repeats the
fence until two processes answer a second time. Both were then fenced at once, so one that loses its disk learns the fence from the other.

**Test.** `FencedDiskLossScenarioTest` loses the disk after each round of the fence. It now stores the data of W+1, without which no promotion could choose that cut.

**Cost.** One more round trip in `promote`. Between the fence and the commit, waits and `newer_cuts_may_exist` need two standbys that have not lost a disk.
