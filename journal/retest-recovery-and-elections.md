# Second test of recovery, rebuilds and elections

An independent model read the changes from e6c2e450 to b6176a23 in the servers, the tools, the client and the stand-ins, and ran b6176a23 as separate processes
on two shared cores. Each script ran once in its final form, without its control. No bug was found.

| Fix | Method | Verdict |
|---|---|---|
| KB2522, a dropped switchover | `repro/recovery/run_dropped_switchover.py` | Holds. All 200 writes before `recover` were refused as sealed. All 1,492 after the standby's return succeeded, also across its restart with a peer down |
| KB2103, the former agent | `repro/recovery/run_rebuild_during_upgrade.py` | Holds. The former agent is refused, and the cuts resume |
| Data and coordinators of e6c2e450 | The same script | A rolling upgrade under load kept 427 confirmed payments, and an earlier cut was unchanged |
| KB2102, a diverged database | `rebuild_two_databases.py`, and `run_rebuilds.py old empty` under load | No regression. The fix's own trigger was only read |
| KB18, a forgotten history | `repro/recovery/run_forgotten_deltas.py` | Inconclusive. Only the absent standby stored the row. It restored the same three cuts as its peers after its return, but discarded no link, so `ChainRepairer` did not act. The cause is unknown |
| KB1156, lines in errors | Ten edited files, on both builds | The same files are refused. A missing `db/0` is reported at the last database's table, although the first lost it |
| Agents and coordinators | `fuzz_primary.py`, seed 2821 | Three rounds of faults passed |
| KB2422, KB2421, KB2567, KB2568, KB2601, KB2621, KB1064, KB1157, KB1158, KB1855, KB1901 | Only read | No defect seen |

## Changed tests

- `FullDiskTest` expects `STORAGE_FAILURE` for a missing file. The former code told the client to retry a read that cannot succeed.
- `SourceRebuildTest`, `DroppedPromotionScenarioTest` and `RebuiltTransferTest` only moved or parameterized their set-up.
- `BacklogTakeoverScenarioTest` uses one seed. Its limit of 3 takeovers equals the greatest count that [the fix](kb2422-takeovers-in-a-backlog.md) measured in a longer run, so an unrelated change can break it.
- Every mutant applies. None was run.

## Leads

- The variant `two` of `run_rebuilds.py` exits with 2: it rebuilds both databases before it starts either, which the guide excludes.
- A coordinator of e6c2e450 applies `AcceptRebuild` without `isRebuilt`, so mixed coordinators can have different copies of one break. The effect should only be a needless `--cut`.
- `isRebuilt` stays set if the rebuilt host is lost before its seeding, and the restarted former agent then seeds from its old disk.
- A standby that compacts forgotten deltas before `ChainRepairer` replaces them may keep their content in a base.
- Takeovers of external sources, the dashboard in a browser, and a dropped switchover with two groups were not run.
