# KB39: no epoch opened while an agent reached only the followers

**Found by** the design of the [restart gate](restart-gate.md), and shown by an independent test on real processes. **Symptom:** after a restart of
the coordinators, no cut was saved while one link from a source host to the new leader was down.

**Cause.** That leader needs every writer's promise, which only a direct connection carried.

**Fix.** The promise travels through [a standby](kb82-relayed-subscription.md). If the host reaches no standby either, no cut could be saved anyway.

**Test:** `AgentRecoveryScenarioTest.restartedCoordinatorsOpenEpochsWhileASourceHostReachesOnlyTheFollowers`. **Cost:** that of the relay.
