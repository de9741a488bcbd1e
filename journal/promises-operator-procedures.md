# Operator procedures on PostgreSQL and the stand-ins: test results

An independent test of e6c2e450, and of the fixes in 462f146f, with unchanged processes and PostgreSQL 15. The scripts are in [repro/operator](repro/operator).
The machine was overloaded, so no result concerns the age or the duration of a procedure.

## Finds

Each control passed once.

| Id | Trigger | Result | Runs | On 462f146f |
|---|---|---|---|---|
| KB2731 | `restore --source` of a PostgreSQL source with a synchronous replica (`rebuild_passes_for_failover.py`) | It passed for a failover: no break, and an unflagged cut had 100 payments without receipts. The script stops the agent between two epochs | 3 of 3 | Passes |
| KB2732 | A rewind to before a PostgreSQL failover or promotion, and a context with a dropped commit (`rewind_reuses_postgres_timeline.py`) | The copy reused the timeline number, so the unclosed cut was only untracked | 2 of 2 | Passes |
| KB2733 | A restore is killed after one of two PostgreSQL sources, and repeated (`resumed_restore_names_wrong_port.py`) | `crosscut.toml` had another port than the server | 2 of 2 | Passes |
| KB2734 | An old PostgreSQL disk exceeds `max_slot_wal_keep_size` while its agent is down (`old_disk_behind_discarded_wal.py`) | An automatic seeding accepted the loss of saved commits, without an alert or flag | 2 of 2 | Passes |
| KB2735 | A promotion drops a commit that a context has read on a replica (`rewind_reuses_postgres_timeline.py --reads-replica`) | The unclosed cut is only untracked. The primary's position flags it | 3 of 3 | Still shows |

## Checks that passed

Each ran once. Those without a script were run interactively.

| Sources | Check |
|---|---|
| PostgreSQL | An old disk takes a write, and the real disk returns, with and without a restart of the agent (`withdrawn_divergence_hides_image_writes.py`). The source stays `diverged`, and the cuts after its reseed are flagged |
| PostgreSQL | The server's disk is old and the agent's directory is lost during a seeding (`host_loss_during_seeding.py`): `diverged` |
| PostgreSQL | An unplanned promotion, `adopt`, and a write with the old primary's token: flagged. After `acknowledge`, a further lost write opens a new break |
| PostgreSQL | Three successive rebuilds with a running agent, the last from a cut with a lower timeline |
| PostgreSQL | Four rebuilds that are killed while they build the data directory, and repeated with the same, an earlier or a later cut |
| PostgreSQL | `promote` refuses `--planned` and a flagged cut. With `--accept-flagged` into a warm copy, the flag lasts until `acknowledge`, and a repeated command keeps the new writes |
| PostgreSQL | On 462f146f, a promoted copy that has skipped timelines gets a synchronous replica, fails over, and restores |
| Stand-ins | `run_recovered_promotions.py` under load: `recover`, a hold, an unplanned promotion onto hosts, `recover` without another standby, a hold, a failback, that standby's return, and an erased standby. No confirmed payment was lost, and production was closed |
| Stand-ins | On 462f146f, `loss/run_loss_history.py` of the shared reproductions for 130 s, with seed 2731: its checker found no violation |

The last promotion of `run_recovered_promotions.py`, a rewind with one standby down, exited with 1: it had promoted the cut, and then reached no catalog to list the dropped writes.
The load average was 94 on 8 cores, and the standbys logged no error. That run therefore did not reach its check of the held cuts, and was not repeated.

## Not checked

Faults in the middle of a promotion onto hosts, the fence of open transfers in a rebuild (only read), `--accept-loss-after`, a promotion that `recover` drops,
scheduled holds, several replica groups, `wait` on PostgreSQL, and clones of a PostgreSQL server that run beside it.

## Leads

- `losses.md` says that starting the real host withdraws a divergence. For PostgreSQL, the source stayed `diverged` for the 30 s observed, in both runs.
- The rebuild of an external source reports "0 writes" without a problem, because no other source gets a marker while it is down. Only a later `dependents` says that the list is incomplete.
- `cuts hold --until` on a break's last closed cut ends that hold at the given time. This was run on an acknowledged break.
- By reading, `dependents` refuses a source whose break is a missing dependency and not a divergence, although `losses.md` sends the operator to it.
- By reading, the fix of KB2731 depends on `crosscut.restored_at`. Copying `postgresql.auto.conf.production` over the rebuilt file removes it; the reference says to keep it.
- By reading, a write on an old PostgreSQL disk that serves only while the agent is down leaves its dependents untracked and unflagged, once the real disk returns.
