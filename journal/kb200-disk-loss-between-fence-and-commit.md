# KB200: a disk loss between the fence and the commit drops an announced cut (open)

**Found by** reading the fix of [KB2](kb2-old-standby-disk-voted.md), and shown in the simulator only.

**Cause.** Two standbys are fenced at cut W, and the third alone has saved W+1. One of the two loses its disk before `promote` commits W. It adopts W+1, because it
may have announced that cut before the fence. A reader then announces W+1, and the commit drops it.

**No fix was tried.** The commit would have to depend on the disks that answered the fence.

**Test.** `FencedDiskLossScenarioTest`, which is expected to fail.
