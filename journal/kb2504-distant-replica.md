# KB2504: a distant replica delayed every round of a closure

**Found by** a tester of the fix for [KB1203](kb1203-deposed-postgres-primary.md), which caused it.

**Cause.** Each extension with a new probe waited for the replicas again, and a poll in flight could double each wait.

**Fix.** Only a proposal waits, because only it claims a time. An extension still fails if a server has already reported a newer timeline. After a confirmation, the next poll is due in 200 ms instead of 50.

**Test.** `FailoverTest.extensionWaitsForNoReplica`. The poll's interval has no test.

**Measurement.** `measure_postgres_agents.py --shards 2 --commit-rate 600 --threads-per-shard 2 --replica-round-trip-ms 80`, alternately, on 8 cores of a busy machine. Both shards have a replica, and depend on each other.

| Age in ms | Before | After |
|---|---|---|
| Under load, median | 326, 371, 473 | 204, 224, 309 |
| Under load, p99 | 687, 619, 921 | 317, 407, 503 |
| Idle, median | 292, 249, 330 | 265, 269, 279 |

So the gain is in the extensions; none is shown for the poll's interval.

**What remains.** A proposal still waits for one round trip, and blocks the source thread meanwhile. An answer from before the proposal would not prove that the replica was unpromoted at the cut's time.

**Cost.** If a replica is promoted between a proposal and its extension while the old primary still commits, the marker can pass the fork, and the source is diverged. That was already possible with a lagging replica.
A promotion right after a confirmation is noticed up to 150 ms later.
