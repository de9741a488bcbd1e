# KB238: restarted catalog nodes showed a flagged cut as closed

**Found** with [KB16](kb16-recent-claim-passes.md), and shown in the simulator.

**Symptom.** Only the standbys of group 2 had an image's claim. After a restart of the catalog nodes, readers saw no flag for up to 1 s.

**Cause.** Catalog nodes do not store other groups' reports, and answered before the next one arrived.

**Fix.** `RecoveryGate` opens on a catalog node once each group with a share of the newest cut has reported, or after 2 s.

**Test.** `UnreportedBreakScenarioTest.restartedCatalogNodesOmitNoClaimOfAnotherGroup`.

**Cost and limit.** With several groups, a catalog node recovers up to 1 s later, or 2 s while a group is down. The claims of a group that reaches no catalog node flag no cut.

**Open for untracked writes,** without a test. `UnreportedBreakScenarioTest.cutStaysFlaggedWhileTheGroupWithTheClaimReachesNoCatalogNode` passes since [flags come from content](flags-from-content.md). Every reader would have to ask each group
that the catalog has no report of, and refuse if it does not answer, so the outage of one group would end the waits of all others.
