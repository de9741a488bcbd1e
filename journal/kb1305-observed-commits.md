# KB1305: another consumer's commit enters a cut before its effects

**Found by** an independent tester of 8636c883.

**Symptom.** A worker wrote a ledger entry and committed its offset. Another process read that offset with `committed()` and sent a record. The restored group skipped a payment that the ledger lacked.

**Cause.** An extension includes the commit that a token names, and a commit stores no token. That is right only for the context that has made it, which has the effects too. The first commit of a
partition's next owner has the same fault, because it covers what the earlier owner processed.

| Option | Verdict |
|---|---|
| A token in the commit's metadata | Changes what applications read, and an automatic commit cannot have one |
| Ignore a dependency on another consumer's commit | The cut has a write without the commit that it saw, and the next owner's own commit still skips the payment |
| Close again whenever a token names a recent commit | Nearly every closure, under any consuming load |
| **Close again only for a commit of another consumer** | Chosen |

**Fix.** The wrappers give such offsets a history of their own: after `committed`, after `position`, and at the first record or commit of a partition since a rebalance or `assign`.
If that names a plain commit after the closure's observation, `KafkaSource` asks for new proposals, and the agent restarts the closure. The new observation has the commit, and all sources propose after it.

`position`, `offsetsForTimes` and `currentLag` now add the records that they reveal. A position can be any number that was sought or committed, so only one from the log becomes a dependency on records.

**Wrong guess.** The commit interceptor at first asked the consumer for its generation. Kafka can call it on the heartbeat thread, where that would make the application's own call fail.

**Tests.** `TrackedClientsTest`, the Python `test_kafka.py`, and `ClosureScenarioTest`.

**The scripts** of KB1303, KB1305 and KB1306 pause the bus's agent before its observation, which delays both proposals, so they passed on the unfixed code. A copy of `run_with_paused_bus_agent`
first pauses the ledger's agent for 0.3 s, and resumes it once the bus's agent is paused. With that, all three fail before the fixes and pass after them.

**Cost.** A rebalance or a monitor can repeat a closure. After three restarts in a row the cut is closed, and the write counts as untracked, so that a monitor cannot stop the cuts.
The first `position` of an unconsumed partition takes one more request. Upgrade the standbys and agents before the libraries: an earlier standby never confirms a wait with the new history.

**Why the limit stays.** A commit without a token may enter only a cut whose sources all propose after it. Those proposals can have a write that depends on a later such commit, without end, and leaving that write out would raise the age.
Only a token in the commit ends this, which the first option rules out. `ClosureScenarioTest.tracksWritesThatAlwaysFollowAnUnobservedCommit` is the expected failure.
