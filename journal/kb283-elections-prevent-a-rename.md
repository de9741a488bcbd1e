# KB283: frequent elections prevented the rename of an agent

**Found by** one failure of `ConfigEditTest.renamedAgentCanBeAppliedAfterAllCoordinatorsRestart` at a load average of 100: `topology apply` timed out. Its logs were not kept, so either cause may have applied.

**First cause.** Each new leader waited 5 s for the old name (KB177), so no epoch opened unless a leader lasted that long. A leader's earlier terms without that connection now count, except for
the last second. `renamedAgentCanBeAppliedWhileNoLeaderLastsFiveSeconds` fails without that.

**Second cause,** seen in 1 of 13 repetitions: the test ran the command while the coordinators' JVMs were starting, which took 11 of its 15 s. It now waits until they listen. The timeout and the assertions are unchanged.

**The first fix** counted all time before the election. A review found that a leader that had itself been partitioned then opened epochs after 1 s, without a running agent's promise.
`AgentRenameTest.timeWithoutALeaderDoesNotShortenTheWaitForTheOldName` shows that. Only a leader is known to reach a majority, so only that time counts.

**Cost.** The 5 s can be spread over several terms. Each coordinator counts for itself, so a rename can wait for 15 s of leadership.

**Limits.** Leaders that last under 1 s still prevent a rename, and the timeout for the agents of unconfirmed sources still restarts at each election.
