# KB30: misleading messages (partly fixed)

**Found by** the project's own runs, and by independent tests of failover and drills.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reseed after the loss of an agent's directory had the cause `seeding_interrupted` | A lost journal looked like one that had not reached the generation | The cause is `existing_data`, as for a first generation. A new constant would stop nodes of protocol 3 | `ReportedStateScenarioTest.lostAgentDirectoryIsNotReportedAsAnotherFault` |
| "Seeding about 0 bytes" for 20 MB | The snapshot is the last flush, and the rest is in the first delta | The message names both | None |
| "Only one standby answered" while the others were recovering | One text served both cases | It names both | None |
| A drill printed the restore of a flagged cut as passed, and then as failed | The flags are read last | The line waits for them if the cut is flagged at the start | `LifeCycleTest` |

**Open.** A standby that restarts during a compaction can be `full` until that ends (an expected failure in `TightDiskScenarioTest`). The restorable span counts skipped epochs
that have markers, and a reseed during a move can have the cause `damaged_data`.

**2027-01-09: the false `full` is fixed.** `DiskBudget` knew only in memory which input each new base had. It now derives that at its start from the bases whose input is still stored, and
`storesNewDataAfterARestartBesideTheDeltasOfALargerBase` passes. The other two stay open. The span needs the times of two epoch records, which status does not read, and the cause needs each blob's position in the connector API.
