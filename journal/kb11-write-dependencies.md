# KB11 and KB12: the evidence of a loss never reached the backup

**Found** in the project's own records, and reproduced on real processes by an independent test of sources.

**Symptom.** A row was lost in a rollback while its agent was down (KB11), or went to a clone without an agent (KB12). Cuts with its message restored unflagged.

**Cause.** The message's request had only a timestamp. The row's proof stayed in the client, which exited or presented it only to the clone.

**Fix.** Before a write, the client sends the proofs that its connection has not carried. The service verifies their MACs, raises the record's epoch to theirs, and
logs them in the record's block. The manifest has the greatest proof of each connection. A standby claims a cut only after it has compared them with that cut's
commit indexes, or two nodes of the source's group have. An absent proof goes to the source's writer in a vote, and blocks the cut until a break is committed.

Only the options in bold were built.

| Question | Options | Reason |
|---|---|---|
| Where the service keeps proofs | A separate file; **the log block** | A file needs a second fsync, or loses proofs in a power failure |
| Which proofs are equivalent | Those of one run; **those of one connection** | A snapshot with memory forks within a run |
| Who checks | The other service; the reader; **the standbys** | The first fails with the region, and the second after compaction |
| What a miss causes | A flag that the standby stores; **no claim before the committed break** | No new durable state, and no reader can see the cut before its flag |
| Who reports | The service, after its own check; **the agent** | A stopped service would stop the backup |

An agent of protocol 3 would misread such a block, so a service writes one only after a newer agent has run. Older standbys ignore the manifest's field.

**Test.** `DependencyScenarioTest`, with one and two groups, and `cutsThatDependOnACloneWithoutAnAgentAreFlagged`, which was an expected failure. The seeds
require that the flag precedes the cut. The three cases of KB11 and KB12 pass. Simulated clients send dependencies under the same condition as other
proofs. With them always on, 18 scenario cases of the agents' own detection failed; those that were read had an additional, earlier break. The seeds still
inject only rollbacks that an agent can detect (KB68), and still restrict copies (KB70).

**Cost.** One MAC for each changed proof, about 50 bytes of log for each in a block, and for each cut a read of its manifests, one more batch of the standby's
writer, and a round trip between groups. After a loss, no cut is saved until the source's agent reaches the coordinators. A clone's break can start up to 5 s earlier than its
agent would report. Traffic grows with the number of sources that each client uses (KB211): in `ScaleTest`, three times the sources give a standby twice the bytes.

**What remains** is listed in the [guarantees](../docs/guarantees.md#dependencies-of-a-write). A write without a proof cannot be told from an independent one. These fixes were not tried:
keeping the proofs of `importOrdering`, storing the greatest dependency and the end of each run in a base, and remembering the greatest lost position of a break.
