# KB13: evidence after a promotion flagged nothing

**Found** in the project's own records, and shown on real processes by an independent test of sources.

**Symptom.** A clone's agent started after a promotion. The final cut had a message without its row, and stayed unflagged.

**Cause.** Fenced standbys refused the agent, and read nothing from it.

**Fix.** Before the refusal a standby sends the source's final marker. An agent whose log or journal lacks it answers with its last marker and its tail, and any agent
with its service's lost proofs. If the final cut lacks one of them, the standby stores a [proven loss](kb10-refused-wait-flags-nothing.md). A first version checked only
the log, and missed the clone of an idle source, which has the marker's position too.

**Test.** `CloneIsolationScenarioTest.agentOfACloneFlagsTheCutsAfterAPromotion` was an expected failure. `ProvenLossScenarioTest` shows that stranded writes and an idle
clone flag nothing, and that a reported clone keeps its last closed cut.

**Cost and limits.** A copy or old disk that first takes writes after the promotion cannot be told from one that took them before, so it flags too, and waits on the
new timeline need `acknowledge`. Nothing is compared once the final cut has expired.

**Rerun on 794c9a23.** The case passes in a copy with `--accept-flagged` and dffd5f36's client library for the payment. Today's library [sends a proof](kb11-write-dependencies.md), which flags the cuts before the trigger.
