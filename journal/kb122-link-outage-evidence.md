# KB122: evidence from a link outage was never stored

**Found by** an independent test of the agents.

**Symptom.** After a rolling restart of the coordinators, a rollback or a clone flagged no cut.

**Cause.** A witness stored only a writer's tail, and no process becomes the writer without the link.

**Fix.** Witnesses store every claim until the writer has compared it, or a later claim's log contains it. Letting a restarted agent replace the last writer would not cover a clone.

The first fix let eight reconnections of the agent evict a stored claim, because the agent never recorded which claims its log contained. It now does.

**Test.** Two cases of `LinkOutageEvidenceScenarioTest` were expected failures before. Four more reconnect or restart the agent 20 times.

**Cost.** A new field in `writers`. A witness keeps eight such claims of an agent.

**Rerun on 794c9a23.** Both cases pass in a copy that restores with `--accept-flagged`. The message's own proof can now flag the cut too, but `restore` named the break that the agents had reported.
