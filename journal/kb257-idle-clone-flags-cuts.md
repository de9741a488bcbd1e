# KB257: an idle clone flags cuts with its own records (partly fixed)

**Found by** an independent test of the core.

**Symptom.** A queue's clone had no client, and trimmed expired messages. Every later cut was flagged, waits stayed pending, and `restore` and `promote` refused.
A database's clone that recovers an unfinished transfer also writes a record.

**Cause.** `CopyTracker` reports every tail that the writer lacks. It must: a client can see a trim or an abort, and depend on it.

**Fix.** The backup still ignores no record. Instead, a stand-in with an agent trims and recovers nothing until it receives a request, or that agent has been the writer in
this boot (`UsageDetector`). Messages age meanwhile, and a read waits for the record of an overdue trim, so it sees no expired message.

**Cost.** After a reboot with the agent or the link down, an unused server keeps its expired messages and abandoned locks until 250 ms after its first request. A read can
wait that long, and a write to a locked key fails with `CONFLICT`. Cuts from that time still have those messages. If the server is sealed with an overdue trim, a read waits 5 s.

**A second fix.** A read now counts only if it waits for the record. A queue needs new evidence for each trim, because a clone can inherit any stored state: a write, such a read, or a cut that
its agent has shipped, since the previous maintenance. So an idle queue keeps its expired messages while no cut is saved, and a read then waits up to 250 ms.

**Open.** A clone of the memory still writes a trim that is due at its first maintenance; a snapshot can always fall between a check and its record. It also recovers unfinished transfers.
A database that waited for the backup to do so would answer production's writes with `CONFLICT` meanwhile.

**Transfers.** By the code, a clone's recovery cannot contradict production's decision. It asks the decision shard to abort, which fails after a commit, or it forwards a commit
that it has copied. Its own aborts and deletions of decisions go only to its own shards. A slow driver may have to start again.

**Tests.** `IdleCloneTest`. Its `cloneThatIsIdleAfterARequestWritesNoRecord` was an expected failure, and `databaseWithTheMemoryOfItsOriginalStartsNoRecovery` is one.
