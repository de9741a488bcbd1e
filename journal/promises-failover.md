# Failover, rebuild, rewind and partial restore: promises and test results

Tested at commit 5ddf1dcc, with stand-ins, as separate processes on three shared CPUs. The scripts are in
[repro/failover](repro/failover). Run them from a checkout's root. They exit with 0 if the product is right, 1 if the bug
shows and 2 if the set-up fails, and `--control` leaves the trigger out.

## Promises that the list of commit 8636c883 lacks

1. `promote` brings all hosts of a region to one cut, and returns when every service accepts writes. (guides/failover)
2. Repeating a failed or killed `promote` is always safe, and finishes it. (guides/failover)
3. The hosts resume the backup by themselves, and restart any node that exits. (guides/failover)
4. Other hosts take the nodes of one that is silent for 10 s before any service has started. (guides/failover)
5. `--planned --to REGION` keeps every acknowledged write, and the hosts stop the ended timeline's nodes. (guides/failover)
6. `--dry-run` changes nothing, and has each host check its keys, ports and configuration. (guides/failover)
7. `FailoverClient` finds each promotion within a second, without a restart. (guides/client)
8. A rebuilt source has everything that two standbys have of it, and so every confirmed write. (guides/rebuild)
9. A rebuild refuses a source that is being backed up. Its agent then resumes the backup, and cuts are flagged until
   `acknowledge`. (guides/rebuild, guides/topology)
10. A rebuilt database finishes its open transfers, unless their prepare record was lost. (guides/rebuild)
11. The list of dependents has every dependent write that two standbys have, or names its `problems`. (guides/rebuild,
    reference/reports)
12. `promote --cut` and `--time` return all services to that cut, and list the dropped writes. (guides/rewind)
13. Later cuts stay restorable, and promoting one undoes the rewind. (guides/rewind)
14. A wait for a dropped write ends as `LOST`. (guides/rewind)
15. The new timeline is flagged if the chosen cut is, or if a later break is unacknowledged. (guides/rewind)
16. `--stream` and `--key-prefix` restore only the selected streams, rows and objects. (guides/restore)

## Documented limits and known bugs

- After an unplanned promotion, the old services accept writes until they are stopped. A client that reaches only them
  cannot know that they are replaced.
- Waits time out until the new timeline is seeded. Once services have started, a host's nodes cannot move.
- A cluster with Kafka or S3 cannot be promoted, and PostgreSQL only into one directory.
- A rebuild cannot see a former service that is only cut off. Its list has false positives, and no PostgreSQL writes.
- A rewind needs its cut on the standbys, and its list lacks expired writes. A partial restore is not causally closed.
- KB2, KB9, KB31, KB180 and KB239 concern promotions; see the [known issues](../docs/known-issues.md).

## Results

| Promises | Check | Result |
|---|---|---|
| 1 to 3, 5, 7, 12 to 14 | `run_fleet_faults.py unplanned planned rewind undo unplanned planned`: one run with two hosts in each region, 14,883 acknowledged payments and one kill or pause in each promotion | Passed. The limit of one second in 7, the restart in 3 and the exact verdict in 14 were not checked |
| 1, 6 | Two standbys are replaced at new addresses while a host follows; then a dry run and a promotion | Passed, one run |
| 1, 3 | A flipped bit in a host's warm copy | KB2104 |
| 5, 12 | A rewind to before an added stream and source, and a failback | Passed, one run. The undo that followed was stopped before its check |
| 8, 9, 11 | `run_rebuilds.py`: one rebuild each for the variants `host`, `disk`, `empty`, `old`, `two` and `cut` | Passed |
| 8 to 11 | Directed cases | KB2101, KB2102, KB2103, KB2105, KB2106 |
| 16 | `run_partial_restores.py`: seven selections of two cuts under load, one of them after a reseed | Passed, one run |
| 4, 15, `--time`, external sources, network partitions | Not checked | |

## Finds

Each showed in both of two runs, and its control passed once.

- **KB2101, loses data** (promise 8; `rebuild_reuses_stale_directory.py`). A rebuild is not started because the original host
  returns. When that host fails later, the same command exits with 0 and keeps the stale data, and the agent reseeds from it.
  Confirmed writes leave production. `SourceRebuild.rebuildSource` accepts any finished origin of the current generation.
- **KB2104, loses data and stops the backup** (promises 1 and 3, R12; `promote_damaged_host_copy.py`). `promote` exits with 0 for a
  warm copy with a flipped bit. The confirmed object is unreadable, and the new timeline saves no cut. `HostCopy.openCopy` verifies
  the copy once for each process, and the manual does not state that limit.
- **KB2102, wrong answer** (promise 10; `rebuild_splits_transfer.py`). Two database hosts fail, and one is rebuilt before the other
  has shipped its commits. The rebuilt one aborts an acknowledged transfer whose other row survives, without a warning.
  `SourceRebuild.scanLaterRecords` does not wait for the other databases.
- **KB2105, wrong answer** (promise 11; `dependents_after_second_rebuild.py`). With a `--cut` from before an earlier rebuild, the
  rebuild's list is empty and has no `problems`, although rows have lost their receipt. So was that of `dependents`, in one run. `DependentWrites.createLossPredicate` exempts
  the proofs of later generations, or compares their positions with those of the earlier log.
- **KB2106, wrong answer** (C11; `rebuild_duplicates_resent_write.py`). A publish reaches the standbys, its reply is lost, and the
  source is rebuilt within the client's outage timeout. The resend succeeds, and the queue has the message twice. The rebuild
  restores no session results and does not mark them as expired, so `SessionTable.findOutcome` takes the resend for a new write.
- **KB2103, stops** (promise 9; `rebuild_with_former_agent.py`). The guide stops only the former service. Its agent stays the writer,
  the rebuilt source's agent is refused, and cuts with a fresh age lack its writes. Status is `degraded`.
  `SourceRebuild.isServing` accepts that state, and `CopyPolicy.updateEligibility` refuses the new agent.

## Leads

These come from reading the code, and have not been run.

- `PostgresRebuild.inspectDirectory` has the rule of KB2101. No rebuild of PostgreSQL, Kafka or S3 was tested.
- An unused rebuilt directory that starts while the original is down needs no takeover confirmation, however old it is.
- A former agent that still ships its backlog, or a third standby that is repaired, can save cuts beyond the epoch that a
  rebuild has selected. A wait could then confirm a write that the rebuilt source lacks.
- `StoredDeltas.findLastStoredEpoch` takes any `DataUnavailableException` as the end of a generation, so an outage or a damaged
  delta may shorten a list without a problem.
- `HostNodes.Timeline` reads its configuration once, so a source that is added after a promotion has no supervisor until the
  host restarts. `runsNode` omits it too, so its port should fail the check of a promotion within the region.
- `PlacementCheck` uses the sources of the host's own file. With an outdated file, a dry run may pass without an added agent's key.
- `FailoverClient` ignores a directory of the same timeline, so it does not find a source that is rebuilt at another address.
- `config seeds` has no address of a host without sources, although such a host can take all of them.
