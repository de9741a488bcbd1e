# Tests that failed with correct code (KB1951)

**Problem.** Three complete runs on other machines failed, each in another job, after the same commits had passed here. A review ranked 14 tests that can fail with correct code. All jobs ran at once, at a load average of 100 on 32 cores.

## Changes

| Cause | Change |
|---|---|
| Simulations, mutants and compilers competed with tests that have real timeouts | Five stages. The low priority of the simulations had not sufficed for memory or disk |
| Each test JVM and Maven could take a quarter of the memory. One simulation fork reached 19 GB | 4 GB each. The largest scenarios pass with that |
| Servers and dependencies were downloaded inside tests, by concurrent Maven processes | The first stage installs them alone |
| `SnapshotTest`: the trimmer recreates a closed snapshot's lock file for a moment | The server stops before the snapshots close |
| Latency comparisons and demos that size their load by the cores: `BenchHostsTest`, one test of `BenchVerdictTest`, `DemoTest`, `LinkEmulatorTest`, `TimedControlBlocksTest` | They run one at a time in the last stage, unchanged |
| Exact process sets, although a spare may replace an agent that blocks for 300 ms: `LocalClusterTest`, `SecurityTest`, `IdleConnectionsTest` | They accept one replacement that the spare has logged. Two second readers found the first version, with any number, weaker. This one is still slightly weaker |
| `PromoteTest` needed its seal within 2 s | The cancelled switchover has 10 s |
| Kafka and MinIO were not ready, or applied a setting late | The tests poll the condition, and repeat a call after a broker's transient error, as the agent does |
| A hang lasted an hour, and a failure deleted its logs | Each test has 10 minutes unless it says otherwise, and a failed one keeps its directory |

## Unchanged suspects

These still depend on a margin of time. None of them failed below.

- `ResumeTest` and `BenchTest.lateBackupIsSeededAndKilledRestoreResumes` must kill a restore before it ends. Blocking it needs a proxy for the standbys, which was not built.
- `AuditTest` sends five requests within the 3 s after which a transaction is resolved.
- `ReconciliationTest`, `ListingCommandsTest` and `ResendTest` sleep, because no command shows their condition, or the duration is the promise.
- `BenchTest`'s two latency comparisons are statistical. Their failure rate on an idle machine was not measured.

## Repetitions

At load averages of 100 to 370 on 32 cores, these passed 20 of 20 runs: the suspect test of `SnapshotTest` (with the server stopped before its reads), `ResendTest`, `LocalClusterTest`, `SecurityTest`, `ReconciliationTest`,
`ListingCommandsTest` and `BenchTest.lateBackup...`; `ResumeTest`; `PromoteTest`; and the set-up of `AuditTest`. `TransactionCutTest` and `KafkaRestoreTest` passed 10 of 10, and `KafkaFailoverTest` 5 of 5.
The other Kafka and S3 suspects, and the tests of the last stage, were not repeated 20 times.

## Complete runs

| Commit | Beside | Result |
|---|---|---|
| 5ddf1dcc, all jobs at once | Eight other builds and clusters | Stopped after 23 minutes. The machine's 125 GB were exhausted for ten of them, at a load average above 1,000. Five tests failed or timed out in that period; `connectors`, `mutants` and `monitoring` had passed |
| c3208b32, in stages | Up to eight other builds and clusters | 31:31. One deterministic failure: a fix had moved PostgreSQL's probe before the check of its slot, so `InspectionTest` got another error. 455a5378 restores that order |
| bfbb7755, in stages | Nothing | One failure, a race in `PromotionSafetyTest` that needs a fast machine. Its promoted service took a write within a second of the promotion, before any epoch had opened, and the test took the earlier timeline's cut for that write's. The kept logs showed it. That test and `PromoteTest` now also wait for a cut of the new timeline |
| f9a7ff99, on 32 cores | Nothing | Passed in 28 minutes |
| f9a7ff99, on 8 cores | Eight other builds | `checks` and `scenarios` passed. The mutants and the tests on processes were stopped, to change the JVM options |
| 2ffe3e80's changes, on 8 cores | The same | Stopped after 18 classes on processes. `FleetFailoverTest` [found no catalog leader](test-command.md#eight-cores) |
| 7efb98bc, on 8 cores | One build at a low priority | `servers`, `checks`, `latency` and 27 classes on processes passed. Stopped, because it would have taken two hours |
| cb8c04ee, on 8 cores | Other jobs, for a part | `checks`, `modules`, `connectors`, `archive` and `monitoring` passed. Nothing else ran to its end |
| c62fe5c2, `--large` on 32 cores | Nothing | `system` and 100 mutants passed. `PostgresExpiryTest` failed, because of KB2569 |
| 42fd15ef, on 32 cores | Each other | `external` and `scenarios` passed |
| 42fd15ef, on 8 cores | Other jobs, at first | The classes of `system` and `external` that CI runs, and that 7efb98bc had not reached, passed |
| e6c2e450, in CI on 8 cores | Nothing | Passed in 79 minutes |
| About d817a4bd, `--large` on 12 of 32 cores | Load tests on the others | `external` passed, and `system` except `KnownIssuesTest`, whose page was not yet updated. Stopped during the mutants |
| 1cfe0bf9, on 8 cores | Other builds | `servers`, `checks` and `scenarios` passed. Stopped for three further fixes |
| 1cfe0bf9, `--large` on 32 cores | Ten loops of MinIO starts, for a minute | `system` passed. `ApplicationTest` failed in its set-up; see below. Stopped during the mutants |
| ae5572e2, `--large` on 32 cores | Nothing | `external` and 104 mutants passed. `ReplacedStandbysTest` drew the port block of a promoted cluster that had not started. It now reserves its block first, and passed alone; that race was not forced |
| ae5572e2, on 8 faster cores | One build at a low priority | 28:33. One deterministic failure: the scripted broker of `DeposedLeaderTest` reported no metadata offset, which another fix had begun to require. Only that fixture changed |

`ApplicationTest`'s MinIO answered its readiness probes, and then refused the signature of `CreateBucket`. 939 further starts did not repeat that, and **the cause is unproven.** Two MinIOs can listen on one port, which a trial confirmed,
and the other fork started its servers on the same loopback address at that time. CI has one such fork.

Two failures occurred outside those runs. `SourceFailureScenarioTest` failed because its faults did not reach a new connector method, which they now do. `FleetFailoverTest` found no catalog leader within 10 s once, on three cores
beside a complete run. Its logs were not found, so starvation is only the probable cause.
