# KB1501: a refused `topology apply` was committed

**Found by** an independent tester of 8636c883.

**Symptom.** Adding a stand-in to a PostgreSQL cluster exited with 2, but the source was in the topology. It cannot be removed, so no cut was saved again.

**Cause.** The checks of the sources' kinds ran as a side effect of collecting the warnings, after the commit. The stand-in's agent did not check the file, so it connected, which is all
that the leader requires of a new agent.

**Fix.** The command collects the warnings first, which also covers the check of `[[host]]` tables. Every agent refuses a mixed file. That protects a command on a host that cannot create one of the sources.

A server that its agent refuses needed no change: an agent subscribes only after the inspection, and the leader defers a source whose agent has not subscribed.

**Test.** `UnsupportedCommandsTest.topologyApplyRefusesAMixedClusterBeforeItsCommit`.

**Cost.** A stand-in's agent that restarts with a mixed file exits, as an external source's already did.
