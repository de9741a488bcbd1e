# KB1407, KB1507, KB1853 and KB1854: closures that never ended

**Found by** independent testers of 8636c883; the last two by reading the code.

**Symptom.** After an election, all nodes worked but no cut was saved (KB1407, KB1507).

**Cause.** The deposed leader's late `ProposeMarker` replaced the new leader's closure in the agent, which then never answered the latter. After 30 s the leader declared the source absent, but only a message from the agent ends that.

**Fix.** `ProposeMarker` has the leader's term, and an agent ignores a lower one for the same epochs. A term alone would not do: terms start again when all coordinators lose their disks. So the leader also sends `ReplyOverdue` every
second while it waits, even for an absent source. An agent that is not working on that closure joins again, which restarts it.

**Rejected.** A leader that restarts each closure after a fixed time never finishes a long backlog, and makes the other sources wait again for one whose server is down.

The same class had three more stops:

| Bug | Fix |
|---|---|
| Raft can drop a `CloseCut`, which was never repeated (KB1854) | It is repeated every second. Each command now raises the closed epoch, so a duplicate never applies |
| Several sources could report dependencies faster than one accepted them, without a bound (KB1854) | While a page is unsent, the requests ask for no further dependency |
| A `CloseCut` above 4 MiB threw on each leader's event loop (KB1853) | The leader keeps opening epochs, reports the largest source in status, and tries again every second. No cut is closed meanwhile |

**Tests.** `ClosureScenarioTest.lateRequestOfAnotherLeaderStopsNoCut`, `CutCloserTest`, and `ClosureRoundsTest.noSourceReportsDependenciesWhileAPageIsUnsent`.

**Cost.** One new message and three fields in the closure protocol.
