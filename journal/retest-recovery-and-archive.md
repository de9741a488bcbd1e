# Retest of the recovery, rebuild and archive fixes

An independent test of the changes after 5ddf1dcc, up to 3a9fcf4e. The scripts are in [repro/recovery](repro/recovery). Run them from the
checkout's root, with `CROSSCUT_REPRO` set to the shared reproductions. There was no run with random faults under load.

## Verdicts

Each script ran once, unless a find gives another count.

| Fix | Checked | Verdict |
|---|---|---|
| KB1152, KB1153 | Ran, on 3a9fcf4e | Hold for their scripts. The first fix caused KB2361, and KB2363 remains |
| KB2361 | Ran, also with `--paused` | Holds |
| KB1154 | Read | No defect found |
| KB2101 | Ran | Holds. The script exits with 2, because it expects the directory's path in the correct refusal |
| KB2102 | Ran | Holds for its script, but is incomplete (KB2362). The guide's steps for two lost databases work (`rebuild_two_databases.py`) |
| KB2103 to KB2106 | Ran | Hold |
| KB2152, KB2154, KB2156 | Ran | Hold |
| KB2155 | Ran | Holds |
| KB2151, KB2153, KB2157 | Read | No defect found. Nothing ran against Object Lock |

## Finds

**KB2361: both healthy standbys excluded themselves.** A regression of 01a9a8d9, fixed by 74f60a99. The omitted standby had taken part in an earlier
`recover`, and had the higher recovery count. When it returned, its peers took their promotion for dropped, served nothing, and advised erasing their disks.
`stale_standby_excludes_survivors.py` showed it in 5 of 5 runs of three variants. Two controls and 5ddf1dcc passed.

**KB2362: a rebuild splits a transfer while the other database's service is down.** Open. That database's agent keeps shipping epochs, which
satisfies `SourceRebuild.awaitOtherSources`. The client later resends its commit there and reports success, but the rebuilt database aborts its half.
`rebuild_ignores_stopped_database.py` showed it in 2 of 2 runs, and the control passed.

**KB2363: a forgotten promotion still deletes confirmed cuts.** Open; it reproduces a remainder of KB1153 that `docs/known-issues.md` lists. After one earlier
`recover`, the returning standby's count is not the lower one. `PromotionComparison.omittedPeers` is only in memory, so a rolling restart of its peers removes the last guard.
`earlier_recovery_revives_promotion.py` showed it in 2 of 2 runs, and the control passed.

## Leads, from reading

- One `recover` appears to raise the count by 1 or by 2, because `RestartGate.fenceTerm` can add the margin to a peer's term that already has it.
- `PromotionComparison` keeps the last history of a disconnected peer. A resumed standby can count a peer whose disk was since erased as the second holder of its promotion.
- A rebuilt stand-in keeps its expired position at `Long.MAX_VALUE`. Every later client's resent first write gets `SESSION_EXPIRED`, without a time limit. The reference states it.
- A promotion now reads each host's whole copy. Its duration with large copies, compared with the timeout of `promote`, was not measured.
- `cuts hold --until` on a cut that is held for a break may replace `UNLIMITED_DURATION_MS`, so that the hold ends before the break is acknowledged.

## Second readings

| Change | As strict as before? |
|---|---|
| `SourceFailures` | Yes. A filter for `openSnapshot` also matches `openSuccessorSnapshot`, which a reseed now calls. No filter can select only one of them |
| `UntrackedCutChecker`, `CutClosure`, `ExpectedBackup` | Stricter: the exemption for the first cut after a move is gone |
| `SnapshotTest` | Stricter: the same assertions, now while the trimmer runs |
| `AbsentStandbyScenarioTest`, `HeldBaseTest` | Yes. Existing lines changed only to share a reader and fixtures |
| `LayerEvictionTest` (f41519da) | Yes. The assertions are unchanged, and a lease keeps the cut from expiring |
| `PromoteTest` | The assertions are unchanged. The cancelled switchover's `--timeout` is 10 s instead of 2 s |
| `CrosscutProcess` (8b4404e7) | Stricter than its parent commit: at most one agent may be replaced |
| Mutant `rule-19-wait-ignores-absent-dependency` | Yes. It still ignores an absent dependency; foreign sources are now filtered before that line |
| Mutants `rule-26-drop-deferred-dependencies`, `rule-26-no-extension` and `rule-28-drop-missing-dependency` | Yes. Each removes the same statement as before |

The mutants were read and apply, but were not run.
