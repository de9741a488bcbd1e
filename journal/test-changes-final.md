# Second reading of the last tests changed before 3.0.0

A model that wrote none of the changes read every changed or deleted test, checker, mutant and workload after cf141877, up to ef8e76b0, and the fixes that followed the last range of seeds. It ran none of them.
New tests, added assertions, moved documentation paths and changes that only follow a constructor are omitted. No seed and no workload's limit was changed, and the golden bytes only gained lines.

| Test | Change | Verdict |
|---|---|---|
| The benchmark's replicated Kafka, for `machine-faults.toml` and `RealServicesCommandsTest` | 5937d344 gave it dedicated controllers, which no fault hit, and a session timeout of 1 s instead of 4 s | **An easier workload, changed after it had missed its limits. f3788495 has reverted it.** The file's comment still suggests the scale 0.01 instead of 0.05, so figures at that scale are not comparable with earlier ones |
| The simulation's `BreakChecker` | Requires no hold for a divergence's alert if other flags cover every earlier saved cut | **Weaker in that case, after seed 150002199 failed.** Accepted: no closed cut exists to hold, the divergence's own hold is still required, and `OverlappingAlertScenarioTest` forces the case. The exemption trusts the product's flags, which the flag oracle checks |
| `ArchiveRun`, `SimulatedArchiver`, `SystemParameters`, `PaymentScenario` | Shared state moved; a new option; tokens name their source's timeline | As strict |
| `TimedControlBlocksTest`, two cases | Tagged `latency`, so they run after the other jobs | The same assertions, but **the conditions were eased after a failure.** Accepted: they test the instrument, which needs a CPU within 6 ms. The `latency` job builds their module |
| `S3Server`, for the tests with four nodes | Starts until each node writes to all drives | Accepted, after a failure. Without its fourth drive a node cannot survive the injected fault, with or without a backup |
| `LifeCycleScenarioTest.detectsAStandbyDiskFromBeforeAPromotion` | Its delay rose from 10 ms to 1 s, and was then replaced | **Weaker in between, now stricter:** no read that began after the rollback may be confirmed, and an earlier one must have been |
| `LifeCycleTest.savesNoCutAfterALostDisk...`, `OperatorCommandsTest.breakSource` | Wait for the break in the topology, not for any flag; the second ignores a copy's flag | As strict. The old wait could end before its precondition held. No test requires a refusal of `promote --planned` in the seconds between the two |
| `OperatorCommandsTest.breakIsHeldReportedAndAcknowledged` | Two waits after `acknowledge` became assertions | Stricter |
| `ThreeServiceTest.takeCutAcrossElection` | Polls until status names the leader | Slightly weaker: status may omit the leader for a while. It is only the set-up of the election |
| `SavedCutClientTest.requestHasTheEpochOfAnUnverifiedImport` | Checks the token's greatest epoch and the batch's key, not a rewritten timestamp | As strict for the supported standbys. `TokenRulesTest.proofAboveTheTokensEpochIsNotComparedWithAnEarlierCut` covers their side |
| `CliReferenceTest` | Reads lists instead of tables. A command that only groups others needs no section | As strict for every option and runnable command |
| `ArchiveSimulationTest` | Runs up to 24 more seeds until its coverage conditions hold | Accepted, as in [the earlier reading](test-changes-speed.md) |
| 18 mutants | Start at their catching seed | Each must still be caught. They no longer show that the first seeds find it |
| `KnownIssuesTest`, `SimulatedCatalog`, `FaultyCopyWriter`, `BackupCluster`, `TcpConnections`, `ClockPauseScenarioTest` | Follow a moved page, class or signature | As strict |
| `FileVersionTest`, `ServerDestinationsTest`, `scripts/test-archive` | More versions; more of a message; the commit and the Python package | Stricter |

## The product changes

The same reader read the changes to the archive's holds, the audit log, the third copy on a shared disk, the identity file, the paused clocks, the PostgreSQL replicas and the Kafka and S3 readers, and found no loss or wrong answer.
It only skimmed the certificates' roles and the drills of external sources. Three points remain, all from reading:

- The simulated network authenticates nobody, so no seed runs through the audit log, which can delay a decision by 3 s and a fence by 1 s. On a slow disk that delay probably adds to KB9's 500 ms.
- An agent of an external source no longer asks its server about each marker that a standby reports. Rule 12 then rests on the cursor and on the check of the newest marker, and that change has no test of its own.
- Kafka's ends now come from fetches, which a new leader answers before it has caught up. One earlier request for each leader epoch prevents a low end, and no test forces that race.

## The last two changes

Another model, which wrote neither, read these.

| Test | Change | Verdict |
|---|---|---|
| `TightDiskScenarioTest.storesNewDataWhileCompactionUsesItsReserve` | Failed with the earlier key. The last sample need no longer be fresh; sampling goes on until one is, within the same 300 stale samples | **Weaker for one sample.** Accepted, because KB282's expected failure says that any sample can be stale. A lasting stall still fails. That this delay is KB282 is inferred |
| `no_earlier_flag` in `scripts/fault-check` | Failed once. An earlier flag passes if its first cut is untracked | Accepted: rule 21 requires that flag. The changed check has not run |
