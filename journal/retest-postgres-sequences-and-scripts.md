# Second test of the PostgreSQL fixes: sequences, scripts and timelines

An independent test of the changes since e6c2e450 in the connector and both wrappers, on PostgreSQL 15. Scripts are in [repro](repro).

## Finds

| Bug | Symptom | At e6c2e450 | State | Script |
|---|---|---|---|---|
| KB2801 | An apostrophe or `--` in an escape string, dollar quote or quoted name hid a procedure's `COMMIT`. Both wrappers ran its first part twice, and a session advisory lock stayed held | Correct | Fixed, run again | `connectors/compare_sql_cases.py` |
| KB2802 | A script failed if it changed its role between two `LOCK` statements, or created a logical slot | Correct | Fixed, run again | The same |
| KB2803 | A database that was closed or became a template lost its unlogged sequences, without a notice | Not run | Fixed, run again | `connectors/run_sequence_outages.py` |
| KB2804 | An existing replica could not stream from a promoted copy, which lacked the skipped timelines' history files | Correct | Fixed, run again | `operator/replica_cannot_follow_promoted_copy.py` |
| KB2805 | After `ALTER DATABASE SET TABLESPACE`, the next cuts repeated sequence values | One cut did (KB2704) | Fixed, run again | `connectors/run_sequence_changes.py` |
| KB2806 | An existing replica that follows a promoted copy reports the old timeline until its first flush. A read on it and a write raise a false loss, and flag the cuts | Unflagged | Open | `operator/following_replica_flags_promoted_cuts.py` |

KB2803 to KB2806 each showed in one run. The controls of KB2801 (a standard string) and KB2806 pass; the others' comparison is the earlier build or the fixed one.
The step `limit` of KB2803's script is a documented limit: the first sequence of a database without a free connection starts again.

## Verdicts

| Fix | Verdict |
|---|---|
| KB1005, scripts and procedures | Run. KB2801 and KB2802. `compare_sql_scripts.py` found no difference in 10,500 cases with Python, Java and the simple protocol |
| `FETCH` before `SET TRANSACTION` | Run; it fails at e6c2e450, and now equals the drivers |
| KB2706, `autosave` | Run; no partial commit. With `always`, such a transaction refuses even the statement `ABORT`, where the driver returns to its last savepoint. With `conservative` and `cleanupSavepoints`, three scripts succeed that the driver fails |
| KB2565, KB2703, KB2704 | Run. KB2803 and KB2805. `run_sequence_load.py` killed and paused agents, coordinators and standbys during 8,500 commits that create, alter and use sequences; none of 16 restored cuts repeated a value |
| KB2732, KB2735 | Run only for side effects: KB2804 and KB2806. A former primary follows the copy after `pg_rewind` |
| KB2734 | Run only for a false divergence: none after a crash, restart or failover with discarded WAL (`postgres/restart_behind_discarded_wal.py`) |
| KB1014, KB2641, KB2642, KB2701, KB2731, KB2733 | Read; no defect found |

## Changed tests and promises

No changed test hides a defect.

- `RestoreTest` expects an estimate for a locked sequence and for a role without the grant, where it accepted a repeated value. The latter only requires a value above 1. Its new sequence no longer waits for a search.
- `SqlCommandTest` expects the called procedure's name, and `ChangedSettingsTest` the exact content of `postgresql.auto.conf`.
- `statementThatCommitsByItselfFollowsItsToken` has two transactions now, because another test requires that one is tracked.
- `RoundTripTest` has a fixed seed, but its crashes and the agent's searches depend on timing.
- The reference now limits poolers over several servers, and admits that `SET LOGGED` can repeat 32 values. Both describe earlier behaviour.

## Leads, not run

- Data that e6c2e450 stored was not opened with the new build. By reading, its sequence lines decode.
- An estimate without the grant always starts from the start value. A promoted copy is already beyond it, so its own backup repeats values.
- `ALTER SEQUENCE` or `TRUNCATE ... RESTART IDENTITY` in an unreadable database gives the sequence a file for which no cut has a value.
- A new sequence's commit can precede the marker in the WAL and still be invisible to the reader, while it waits for a synchronous replica.
- While two standbys were paused under heavy writes, the agents opened about 17 WAL streams for each pause. This was not compared with e6c2e450.
