# KB167. One broken link gave a false `stale`

**Found by** an independent test of standbys.

**How it showed.** The age passed 1 s about seven minutes after the leader's link to one standby broke.

**Cause.** The leader extrapolated its last beacon, and the drift margin grew by 2 ms a second.

**Fix.** It omits a standby whose last beacon is 30 s older than those of both others. An outage of the whole link keeps all readings.

**Test.** `ReportedStateScenarioTest.brokenLinkFromTheLeaderToOneStandbyDoesNotRaiseTheAge`.

**Cost and limits.** That standby proves no age, so the age is null if another one fails too.

**Rerun on 794c9a23.** The case had no result: the leader changed, which ends its trigger.
