# KB223: a wrong address in one file separated the other two standbys

**Found by** an independent test of the fix of [KB8](kb8-replaced-instance-counted.md), which caused it.

**How it showed.** Only standby-0's file got another address for standby-2, and standby-0 then failed. No cut was saved, and `promote` failed.

**Cause.** An edit alone marked the old address as replaced, on both peers' disks. Only the failed node could withdraw that.

**Fix.** Each standby states the address at which it listens. A replacement is stored only once an instance has stated the new one. Until then it is
*pending*: the other peer ignores the old instance only while the edited node responds, and stores nothing.

**Tests.** `ReplacedInstanceScenarioTest`: the two `wrongAddress` cases, and `oldInstanceStaysIgnoredAfterItsSuccessorHasConnected`.

**Cost.** While the edited node runs, the third standby is still `repairing`, so cuts resume only after its repair when the edited node fails. A new instance
of protocol 3 states no address, so its replacement is stored only after its upgrade.
