# KB283: frequent elections prevented the rename of an agent

**Found by** one failure of `ConfigEditTest.renamedAgentCanBeAppliedAfterAllCoordinatorsRestart` at a load average of 100: `topology apply` timed out. Its logs were not kept, so either cause may have applied.

**First cause.** Each new leader waited 5 s for the old name (KB177), so no epoch opened unless a leader lasted that long. The time without a connection before the election now counts, except for
the last second. `renamedAgentCanBeAppliedWhileNoLeaderLastsFiveSeconds` fails without that.

**Second cause,** seen in 1 of 13 repetitions: the test ran the command while the coordinators' JVMs were starting, which took 11 of its 15 s. It now waits until they listen. The timeout and the assertions are unchanged.

**Cost.** A leader that was cut off before its election gives a running agent with the old name 1 s to connect, instead of 5. It then proceeds without that agent's promise.
No test has such an agent.

**Limits.** Leaders that last under 1 s still prevent a rename, and the timeout for the agents of unconfirmed sources still restarts at each election.
