# KB142. An agent with a spare did not recover from a lost directory

**Found by** an independent test of agents.

**How it showed.** No cut was saved after the directory was emptied.

**Cause.** The spare took the new lock, ran beside the writer, and was refused permanently.

**Fix.** A process at the writer's location that lacks only the journal stays eligible, and reseeds once the writer has ended.

**Test.** `AgentRecoveryScenarioTest.agentWithASpareRecoversFromTheLossOfItsDirectoryWhileItRuns`.

**Cost and limits.** None known.
