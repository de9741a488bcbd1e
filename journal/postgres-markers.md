# Markers in PostgreSQL's WAL

**Problem.** A marker must cover all that any client has seen, survive the server's own failover, and identify its history for an agent that has no state (rules 12, 25 and 29).

## The end position

The flush position misses asynchronous commits. The insert position can stay unflushed. Streaming delivers WAL that no replica has. So the agent commits a message of its own, a *probe*,
with `synchronous_commit = on`, and ends the marker at that message. It probes an idle server too: only the replica's confirmation tells an idle primary from a deposed one.
A thread for each server also asks for its timeline. Before that, a paused primary blocked the probe for all of `timeout_ms`, whenever its successor came.

- The server reports a canceled wait for the replica as a success with a warning, so any warning fails the probe.
- A backend that waits for a replica does not notice that its client has left. Each timeout would leak one, so a new session ends its predecessors.
- The stream reports no flush position. `SyncRepGetCandidateStandbys` then skips it, even for `'*'`.

## Identifying the history

System identifier, timeline and LSN do not detect an old disk that has written past the marker. A hash of all WAL would be state. The probe's last 8 bytes are a nonce, and the position stores it;
any agent verifies it with one read.

The design extended a marker by probing again and moving it to the new probe. That does not end for two busy servers: each extension adds writes that depend on the other's newest WAL.
So an extension goes to the first record end that covers the dependency, and the position names the later probe separately.

## Failover

Each position records whether its probe was replicated. Any other fork is a divergence, unless the record before it is a shutdown checkpoint. [postgres-lost-commits.md](postgres-lost-commits.md) treats the tokens that reach
beyond a fork or a recovery.

Slots are not replicated, so the agent keeps one on every server. It advances them with `pg_replication_slot_advance` and streams without them: an active slot would exclude a second agent until `wal_sender_timeout`.

## Untracked commits

Counting every commit without a token would count autovacuum's ANALYZE. So a commit counts if it has changed heap rows outside the statistics catalogs. That needs memory of a transaction's earlier records.
A new process lacks it, and counts every commit without a token whose transaction can be older than its scan.

## Measurements

PostgreSQL 15 with a synchronous replica, `pgbench` at scale 10 and 1,000 transactions a second, four runs of 100 cuts, on a machine with a load average of 24:

| ms | p50 | p99 |
|---|---|---|
| Proposal | 1.9 to 2.5 | 3 to 31 |
| Reading the tokens of an epoch | 0.2 to 0.4 | 0.7 to 8 |
| Extension with a probe | 1.5 to 1.9 | 3 to 14 |

Full-page writes dominate the uncompressed WAL: 8,685 bytes a transaction in the first 11 s after a checkpoint, then 3,466 and 2,005. With `wal_compression = lz4` the first 11 s had 1,625. Link bytes were not measured.
