# Retest of the PostgreSQL and core fixes

A model read the commits after 5ddf1dcc, up to cff8f8ca, and ran the scripts in [repro/postgres](repro/postgres) on three
overloaded cores. No random fault load was run, and the fixed bugs' own scripts were not repeated.

## Verdicts

| Commit | Subject | Method | Verdict |
|---|---|---|---|
| a60a48a1 | Cloned shards | Read | No defect found in the routing or the waits |
| a60a48a1 | Markers and tokens of 8636c883 | Ran | They work; see [Upgrade](#upgrade) |
| bee5c04a | Checksums, changed settings | Read; ran restores of intact cuts | No defect found. No damage was injected |
| aa6996b7 | The agent's costs, lost commits | Read; ran a lost asynchronous commit | That commit flags the cut. No defect found |
| 2b442148 | Runs across seedings | Ran | Incomplete: KB2302, KB2303, KB2304 |
| 2b442148 | Deposed primaries | Read; measured its delay | No defect found; see the first lead |
| 3e274acf | The wrappers' transactions | Read both; ran psycopg | One regression: KB2301 |
| 391d17a0 | Closure terms, timeouts and bounds | Read | No defect found |
| b968eb02, c8ff93fe, 287d2a1c | Backoff, successor snapshots, read-ahead | Read; ran seedings without failures | No defect found |
| 4bbe78b8 | Acknowledged losses of stand-ins | Read | No defect found |

## Finds

Each showed in 2 of 2 runs, and its control passed once.

- **KB2301** (regression, plain use). A `FETCH` from a cursor `WITH HOLD` that starts its transaction adds no position, so
  an unflagged cut has a payment without its receipt. `TrackedConnection._run_statement` treats it as revealing nothing;
  by reading, so does `TransactionTracker.runAndRecord`. `held_cursor_fetch_drops_dependency.py`.
- **KB2302.** After a reseed of a diverged source, a position from a replica of the lost history flags the cuts again after
  each `acknowledge`. `WalPosition.abandonRuns` omits the replicas' runs. `replica_position_flags_again.py`.
- **KB2303.** A server discards the agent's WAL, and then loses an asynchronous commit in a crash. The automatic seeding
  leaves a dependent write in an unflagged cut, without an alert, because `LiveHistory.readSuccessorPosition` keeps no run
  end. `seeding_forgets_lost_commit.py`.
- **KB2304.** If the agent restarts between a divergence and the reseed, a position of the old primary flags the cuts again
  after each `acknowledge`. The inferred cause: `PostgresSource.lastComparedPosition` is only in memory.
  `agent_restart_forgets_abandoned_runs.py`.

## Upgrade

`upgrade_postgres_backup.py` ran once, with the JDBC wrapper of 8636c883 as the load. All nodes were upgraded at once, and
the backup continued through a restart, a synchronous failover and a reseed without a flag. Both releases restored an old
cut to the same files, except for the generated configuration. The script then ended with a timeout of `cuts show`, so its
last checks ran separately on restarted standbys: that old cut and two later ones were closed and complete. Its comparison
of the digests was not printed.

## Leads

- Each proposal, and each extension that needs a new probe, waits for up to two round trips to the slowest replica in
  `addresses` (`PrimaryFinder.awaitNewestTimeline`). In one run of `distant_replica_delays_cuts.py`, the median age was 68 ms
  without a delay, and 151, 308 and 419 ms with round trips of 80, 150 and 220 ms. It stayed under 1 s.
- After the upgrade, the old wrapper's load had 166 and 208 untracked writes in two intervals. Its positions on a replica
  have no timeline, which `WalPosition.findPresence` never verifies. No control ran, and no page says to upgrade the wrappers.
- A position of an old wrapper is no longer clamped to a failover's fork, so unfinished WAL of the old primary can flag a cut.
- A fetch from a held named psycopg cursor reads a position, which takes the next transaction's snapshot early.
- `ContentInspector.estimateBackupBytes` runs `pg_database_size` under `timeout_ms`, so very many files may fail each seeding.
- A statement of another thread during an autocommit `COPY FROM` in Java may join the wrapper's transaction block.

## Second readings

| Test | As strict as before? |
|---|---|
| `SqlCommandTest` | Yes. It omits only the new `statements` field. Two rows changed with the classification, and five were added |
| `TrackingDataSourceTest`: large object | Yes. It requires a position instead of an omission, because the object is now tracked |
| `TrackingDataSourceTest`: replica's history | Yes. It still compares every field |
| `TrackingDataSourceTest`: driver's interface | Yes, with `getLargeObjectAPI`, because `COPY` is now tracked |
| `ClosureTest` | Yes. The set of ids is still exact |
| `HistoryLossTest` | Yes. A commit beyond its run's end must now be unverifiable (KB2203), which is the safer answer |
| `InspectionTest` | Yes. It requires the new severity exactly |
| `RestoreTest`, `TestBackup`, `SnapshotReaderTest`, `ClosureRoundsTest`, `FakeSource` | Yes. Only fixtures and signatures changed |
| `test_servers.py` | Yes. The stream's check is stricter. The consumer's count is still exact, but now depends on the offset |
| `test_kafka.py`, `AbsentStandbyScenarioTest`, `ExternalRun`, `ExternalSource` | Yes. Only imports, fixtures and new faults |
| `UntrackedCutChecker`, `CutClosure`, `ExpectedBackup` | Stricter. The exemption for the first cut after a move is gone |
| `PromoteTest` | Yes. Only the timeout that it waits for rose from 2 s to 10 s |
| `LocalClusterTest`, `SecurityTest`, `IdleConnectionsTest` | **Weaker.** They accept any number of agents that a spare has replaced as unresponsive. An agent that hangs on a certificate rotation or on idle connections now passes |
| Mutants `rule-19-wait-ignores-absent-dependency`, `rule-26-drop-deferred-dependencies`, `rule-26-no-extension` | Yes. Each makes the same change to the new code. They were not run |
