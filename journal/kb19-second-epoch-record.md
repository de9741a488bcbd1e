# KB19. An epoch got a second record

**Found by** a simulation seed.

**How it showed.** Reopened epochs became saved cuts, with an age that was 20 s too low.

**Cause.** Empty coordinators asked two standbys, but the third can have a lost agent's only marker.

**Fix.** If the log is empty, superseded or behind another node, or an agent's directory is empty, the leader waits for all standbys of the catalog
and of each group with a source. A new timeline needs two. A cut's time and age come from the earliest record of its markers. Skipping a margin was
not built, because one agent's lead has no bound.

**Test.** `CoordinatorLogLossScenarioTest.epochGetsNoSecondRecordWhileAnUnreachableStandbyHasTheFirst` and `SecondEpochRecordTest`. `CoordinatorTest`
now requires the third standby.

**Cost and limits.** No epoch opens meanwhile. `EpochRecordChecker` still allows a new record once every disk has lost the first, which no protocol
can detect.

**Second fix.** Restarted followers sent their old log to an agent with an empty directory. The leader then took that agent for a witness, and did not wait.
They now send it nothing until they have committed a new command (`emptyAgentThatReachesAFollowerFirstMakesTheLeaderWait`).

**Third fix.** After a rollback of the whole region, only an isolated standby knew the last epochs. Now [two standbys witness each marker](kb18-two-copies-one-epoch.md) before any stores it.

**Rerun on 794c9a23.** The case passes in a copy that restores with `--accept-flagged`.
