# Commits that PostgreSQL loses

**Problem.** A message could be in an unflagged cut without the row that it refers to. A crash lost an asynchronous commit, or a failover promoted the quorum member that lacked a synchronous one.
The agent clamped the token's position to the end of recovery or to the fork. After a crash it did not even get that far: the server wrote other records at the same positions of the same timeline.

A client cannot name exactly what it has seen. It reads the insert position, which includes other sessions' unfinished commits, so under load some token reaches beyond every fork, also a correct one.

| Option | Result |
|---|---|
| Every position beyond the end is lost | Flags correct failovers |
| The token names the newest transaction of its snapshot | No false flags. It misses a lost commit that a newer transaction has overtaken, and needs the next transaction id at the fork, because ids are used again |
| A crash with asynchronous commits is a divergence | Complete for readers, but stops the backup until an operator reseeds a server whose WAL is intact |
| The wrapper forces synchronous commits | Changes the application's latency |
| **A position beyond the end is lost, unless the end is proven harmless** | Chosen |

The history of a token now names the run (start time and end of recovery) and says whether the session commits asynchronously. That makes a position 8 bytes longer. The agent judges each end once, when a marker crosses it,
and the markers carry the last 8 verdicts. So another agent, and `wait`, get the same answer from the marker alone, also after the replicas have changed.

A fork is harmless if all servers but one show that they had no more WAL. `IDENTIFY_SYSTEM` gives a replica's timeline and position without privileges. A replica that is already on the new timeline counts only if it started before
the last replayed commit, because `pg_rewind` needs a restart. A replica that is ahead is no divergence: an asynchronous one, or the former primary as a standby, can be ahead after a correct promotion.

## The three losses that remained (KB360)

| Loss | Options | Choice |
|---|---|---|
| A read on a replica, and a failover to one with less WAL | Its timeline, which needs `pg_read_all_stats`; the last replayed commit's time, which gives a token an entry for each read; a lower bound from the control file | The bound. It lags until the replica writes a page, so it flags only after a fork that the survey could not prove |
| A read of another session's `SET synchronous_commit = off` | Flag every read beyond the end, which flags correct failovers under load; send the snapshot; count completed transactions, which misses a loss behind a flushed but invisible commit | The evidence is the same with and without the loss, so it is an untracked write (rule 22), and a wait is `UNPROVEN`. A bit in the history exempted positions after the session's own synchronous commit, until [KB2203](kb2203-postgres-commit-beyond-the-end.md) |
| Several restarts between two markers, or a run that the markers have forgotten | Trust `pg_last_wal_replay_lsn()`, which names only the last recovery; scan for the first shutdown checkpoint | The scan. It can be as long as the backlog, so its result is kept across reconnections. A run that no marker knows is judged by every end before its position, and is otherwise untracked: flagging it would flag each idle process after a restart |

## Servers that the survey did not ask (KB400)

| Loss | Options | Choice |
|---|---|---|
| A replica that `addresses` lacks had more WAL | Refuse to start, which stops the backup for a reporting replica; count the connected replicas | The count, in each probe. The survey needs a proof from as many servers. It is the session's maximum, because the lagging successor is often disconnected, and needs two consecutive probes, because failover managers open brief replication connections |
| A former primary serves reads as a standby, without a rewind | Count every replica's read beyond a fork as untracked, which refuses waits for minutes after each correct failover; let the agent watch that server, which races with the reads | Neither. Such a server has replayed more than it has received, and a client then already names the replay position plus 1. Only such a position beyond the fork is untracked |
