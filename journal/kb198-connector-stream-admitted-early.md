# KB198: a connector's added stream was admitted early

**Found by** an independent test of the fix of [KB171](kb171-stream-of-a-lost-topology.md).

**Symptom.** With `Admission` but without `TopologyBinding`, a new stream took writes before a standby had its topology. Losing the coordinators' and the agent's directories then stopped the agent.

**Cause.** Only the admission gives such a source's markers the new stream, so the agent admitted it at once.

**Fix.** The admission waits for two standbys, and the markers from the stream's first epoch on wait for the admission. No such cut could be saved earlier. A restarted agent
continues with the streams of its last marker.

**Test.** `CommittedStreamsTest.sourceWithoutTopologyBindingAlsoWaitsUntilTwoStandbysStoreTheTopology`, which was an expected failure.

**Cost.** If a stream is added during a link outage, that source's backlog becomes one long delta. Beside a standby of protocol 3, which reports no topology, the stream is still admitted at once.
