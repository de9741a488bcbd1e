# Second reading of the tests changed with the speed work

A model that wrote none of the code read the tests, checkers and mutants that were changed or deleted after 5e7ae314. It ran nothing. No existing workload file and no scenario's seed was changed.
Changes that only follow a constructor, and new tests, are omitted.

| Test | Change | Verdict |
|---|---|---|
| `LifeCycleScenarioTest.detectsAStandbyDiskFromBeforeAPromotion` | Accepts any reading that arrives within a delay after the rollback. The delay was first 10 ms, then 1 s | **Weaker, and its timing was changed after a failure.** The old assertion was wrong, but now a wrongly confirmed reading in the first second is left to the general P3 check. Comparing `Reading.requestedAtNanos` with the time of the rollback needs no delay |
| `FleetFailoverTest` | Its failback moved to `RunbookTest`. The two rows of a transfer may take time to appear | **Weaker without user namespaces or `ip`:** `RunbookTest` is then skipped, and no test fails back on real processes. Otherwise stricter |
| `ArchiveTest.wrongBytesFailTheVerificationAndTheRestore` | No longer requires that damage to the first segment spares the held cut | **Weaker, like the product:** a held cut's base can now refer to segments |
| `PostgresBackupTest` | Promotes the first cut instead of the newest | Weaker: no test promotes the newest cut of a real server. The rewind and its wait are new |
| `ArchiveRun` | `ArchiveIntegrityCheck` replaces `ArchiveVerifier`. Cuts that may need a destroyed frame and were never archived are excused | Slightly weaker: the second copies of the index and keys, and the verifier, are not checked. The excuse applies only to a new fault. Leases, flags and stubs are new checks |
| `S3SourceTest` | A position has under 150 bytes, not exactly 57. One test reads with a new source | Slightly weaker; the format has grown. The second change keeps the test's case |
| Python `test_error_reveals...` | Compares positions without their histories | Slightly weaker: a wrong timeline or run would pass |
| Mutants `rule-30-replace-final-placement` and `rule-30-start-before-final` | Reported as caught by a timeout, not by the checker | Weaker evidence: they no longer show that the checker detects their wrong answers |
| `RowPositions` in the benchmark's checker | Limits a row's upper bound to the fork of a failover | Accepted, **after a run with two understated ages.** The bound is sound, but that it explains those two was inferred from log times |
| `SimulatedArchiveStore` | Read and write errors flip different bits; five times as many damaged writes | Accepted, **after seed 34 failed.** No reader can detect two errors that cancel, but the seed was not replayed to prove that cause |
| `ExternalRun`, `LONG_SEEDING` | First makes a write that no agent has read | Accepted: a changed workload, which now always causes the seeding. Same seed and assertions |
| `ArchiveSimulationTest` | Runs up to 24 more seeds until its coverage conditions hold | Accepted: every seed must still pass, and four conditions are new |
| Mutant `rule-33-archive-ignores-holds` | Names its fault | Accepted; it no longer shows that the default faults find it |
| `RepairerTest`, `LinkSchedulerTest` | Two expectations are reversed; three expect a queueing delay instead of paused agents | They follow the design. `isCatchingUp` selects paths, and is not rule 11's gate |
| `RestoreTest.deltasAlsoContinueABaseThatWasMadeByReplayingTheBackup` | Deleted | Accepted: that design was not built, and the built one has tests |
| `BackgroundLimitTest`, `FramesTest`, `TokenRulesTest`, `CutCodecTest`, the golden bytes of `ArchivedLayer`, four mutants' context lines | Ported, or an unreleased format | As strict |
| `StandbyBandwidthScenarioTest`, `CutContentCheck`, `HistoryLossTest`, `FailoverTest`, `PaymentClosureTest`, `ExternalRebuildTest`, `ExternalConnectorTest`, `WriteDependenciesTest`, `FleetRun` | Two `@KnownBug` marks are removed with the limits unchanged; the age covers offset commits; more assertions | Stricter |

The first row has since been repaired as proposed: the test now requires that no read which began after the rollback is confirmed. `ExternalHistoryTest` was changed after this reading, to
expect that the age covers offset commits, which is stricter.
