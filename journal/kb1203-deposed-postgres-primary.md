# KB1203: a deposed PostgreSQL primary looked fresh

**Found by** an independent tester of 8636c883. With `FIRST 1 (replica1, replica2)`, replica1 was promoted, and replica2 kept confirming the agent's commits on the old primary. Status stayed `healthy`.

The agent has since polled every server each 50 ms, which made the tester's script pass. A marker between the promotion and the next poll still claimed to be current.

**Fix.** A proposal asks each replica again, concurrently with its commit, and fails if any server has a newer timeline. A replica that is silent for 200 ms is not awaited, because a failed replica must not stop the cuts.
The promotion of a server that the agent cannot reach therefore stays unnoticed; it looks exactly like that failure. A token from the new timeline still flags the cut.

**Test.** `FailoverTest.deposedPrimaryWithAnotherSynchronousReplicaGetsNoFurtherMarker` stops the agent's clock, so that no poll hides the race.

**Cost.** A query on each replica for each proposal, which waits for up to two round trips of the slowest one, concurrently with its commit.

**The remainder has no fix.** Take two executions in which a replica becomes unreachable for the agent. In one it has failed, and in the other it was promoted. The old primary loses its WAL sender in both, and no message
reaches the agent from anywhere else. So the agent acts equally: it either stops the cuts whenever one replica is down, or continues with a deposed primary. Only the failover manager knows, and it must fence.
`FailoverTest.deposedPrimaryGetsNoMarkerWhileItsSuccessorIsUnreachable` is expected to fail.
