# KB83: status and the dashboard omitted or misreported failures

**Found by** an independent test of the operator's tools.

**Symptom.** An unknown backlog was "none", the chart showed one node's pause and forgot real outages, the age jumped backwards, and `status --watch --json` printed nothing without a standby.

**Cause.** The maximum skipped unknown backlogs; the history was that of one node; the banner added the elapsed time only after 3 s.

**Fix.** Each is corrected. The histories are combined by the least bound of each second, where another node's bound includes its neighbouring seconds, so that no spike is lost. The banner names the clock of its time, and a list's tooltip has all holds.

**Test.** `CombinedAgeHistoryTest` and `ListingCommandsTest.watchPrintsAJsonLineWhileNoStandbyAnswers`, which was an expected failure. `StatusBuilderTest` checks the unknown backlog. The banner's and the tooltip's changes have no test of their own.

**Cost.** A JSON line of `--watch` can now lack the other fields.

## A dead stand-in or spare

Agents reported neither, so the state stayed `healthy`. The commit thread now stores a heartbeat in the control block, and a spare writes one to a file. The agent reports the
first after 2 s without it and the second after 5 s, and the state is then `degraded`. No file says whether an agent has a spare, so one is missing only if the active process has
had one or was one.

**Tests.** `ListingCommandsTest.statusIsNotHealthyWithADeadStandin`, which was an expected failure, and `statusIsNotHealthyAfterEitherProcessOfAnAgentHasEnded`.

**Cost.** After a takeover, status is `degraded` until the other process runs again. To run without a spare, restart the agent. A stand-in of an earlier release is not shown.
