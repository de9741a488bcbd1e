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
proofs. With them always on, 18 scenario cases of the agents' own detection failed; those that were read had an additional, earlier break. The seeds now inject rollbacks that no
backup node notices (KB68), and catch the mutant `rule-20-claim-without-dependencies`. They still restrict copies (KB70).

**A review of the first version** found these faults, which are fixed.

| Fault | Fix | Test |
|---|---|---|
| The check cost two more batches of the standby's writer. With syncs of 100 ms, 37% of the samples had a loss window under 1 s, instead of over 95% | A batch hashes each new cut, so its claim follows the check at once. A peer's checked claim needs no second check | `TightDiskScenarioTest` |
| Every client's copy of one proof was logged, which filled a small `backlog_limit_bytes` | The service skips its last 1,024 logged proofs | `RetransmissionScenarioTest`, `WriteDependenciesTest` |
| A base had neither dependencies nor fingerprints, so a rollback during an outage that ended with a seeding flagged nothing | The service keeps its greatest dependency on each run. The first delta has those, and the last 65,536 fingerprints | `rollbackBeforeTheSeedingOfBothSourcesFlagsTheCuts` |
| The position of an old image's write, or of one in a very long epoch, had no fingerprint | Such a delta, and every eighth, lists the runs | `writeToAnImageFromBeforeTheCompactedBaseFlagsTheCuts`, `CommitIndexTest` |
| `importOrdering` dropped its proofs, and a full context sent no new reply's | Both are sent | `WriteDependenciesTest`, `CausalContextTest` |
| A damaged earlier delta failed each check, while the scrubber read the cut's own. Two nodes with different chains were never asked again | The scrubber gets the failed delta, and the query is repeated | None of their own |

`WaitTest` had used `importOrdering` to get a dependent write without a proof, and required an unflagged cut. It now imports only the token's timestamp.
The lists of runs first had tags below 1000. An upgrade of real processes from dffd5f36 showed that its standbys then drop the manifest, which stopped all cuts.

**Cost.** One MAC for each changed proof, about 50 bytes of log for each new one in a block, and one more small file for each trim. For each cut a standby reads its manifests, and asks the other
groups that it depends on. So with several groups, a partition between any two stops cuts. After a loss, no cut is saved until the source's agent reaches the coordinators, and that agent and
one standby of its group are upgraded. A clone's break can start up to 5 s earlier than its agent would report. Traffic grows with the number of sources that each client uses
([KB211](kb211-dependency-traffic.md)).

At half of the peak, three alternating runs before and after all the fixes of that day, these included, had a p99 loss window of 156.0, 154.9 and 156.2 ms against 160.5, 160.1 and 160.2.
The writes' p50 was 6.4, 6.1 and 6.4 ms against 6.4, 6.5 and 6.5.

**Two exceptions were narrowed later.** An incomplete token had no proofs, so one such import ended the dependencies of all later tokens of a process. It now has the newest 128
(`ProofCapacityTest`), and so is as long as a complete one. The `dependencies` file has a copy (`FingerprintArchiveTest`), which costs two more syncs for each trim. The three tests fail without that.

**What remains** is listed in the [guarantees](../docs/design/guarantees.md#dependencies-of-a-write). A write without a proof cannot be told from an independent one.

**At the full peak** the measuring machine's disk was the limit for both builds, so it decides nothing. In three alternating runs each, the worst window was 3,429, 5,880 and
2,695 ms at dffd5f36, and 2,039, 9,757 and 3,217 ms at 29393f10, without a violation.
On tmpfs, it was 2,901, 161 and 164 ms at dffd5f36, and 189, 168 and 172 ms at 794c9a23. In the first of those runs, which failed, the virtual CPUs waited 268 s for their host.
So the dependencies keep the window under one second.
