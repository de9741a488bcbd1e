# KB31: production stays sealed after a cancelled switchover (partly fixed)

**Found by** the project's own records. An independent test showed it with a failed link and with a hung disk, and that status never mentioned the seal.

**Fix.** A standby reports a withdrawn seal request until a cut is saved 2 s after it, and status adds to each blocking reason that the service may be sealed. A standby's restart forgets it.

**Why the seal stays.** A service whose agent is down or cut off cannot tell a cancelled switchover from a finished one, and unsealing after a finished one loses
writes. An agent with a hung disk, or a restarted one that cannot inspect its source, does know. Unsealing there needs a second thread in the connector and an
election without an inspection; neither has been tried.

**Tests.** `WriteAvailabilityScenarioTest.standbysReportASealThatNoAgentHasEnded`. Two other tests of that class are expected to fail.
