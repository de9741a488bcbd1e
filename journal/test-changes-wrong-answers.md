# Second reading of the tests changed with the fixes of wrong answers

A model that wrote none of this code read the tests and checkers that were loosened, replaced or deleted since 85b82432. It ran nothing.
Changes with a verdict in [test-changes.md](test-changes.md#rules-21-and-22) are omitted.

## Not accepted

| Change | Reason | Remedy |
|---|---|---|
| The first cut after a move may count as untracked (`CutClosure`, `finishesMove`) | The cause is a count of the unsaved predecessors' untracked writes, but the checker exempts the cut after every move, also without such a write. The [list of causes](../docs/design/guarantees.md#untracked-writes) has no move. The error is on the safe side: an alert can flag closed cuts | Done: the cut is exempt only if a predecessor has a cause, and the list has the move |

## The simulator's checkers

| Change | Verdict |
|---|---|
| `PromiseChecker.checkReading` lets a read that overlaps a promotion return its dropped cuts | Accepted. The old check was wrong: such a read can take effect before the promotion. The read must have started before it, the reply must be of the earlier timeline, and only the cuts that the operator dropped are allowed. A later read is checked as before |
| The injector selects no deleted file | Accepted. It removes only damage to a file that no longer exists |
| An erased delta before the checkpoint counts as the one damaged copy | Accepted. A flipped bit already counts so, and the node cannot know of either. Later deltas do not count, and one real copy is still required |
| A run verifies before it awaits the replication of erased deltas | Accepted. The wait, its timeout and the later verification remain |
| A cut without an intact copy is exempt from P1 before a reader reports it | Accepted, **slightly weaker**. It needs a delta's frame that the injector damaged on every standby, and no later base. Only consecutive cuts from the floor are exempt. `destroyedFrames` never shrinks, so the exemption would also apply after a repair of that frame |
| `FlagOracle` replaces the flag checks of `SavedCuts` | Stricter. It checks every unclosed cut, and rejects a flag without a cause |
| `SourceCopyFaults` awaits an alert with the clone's last write | Stricter than any new break, and more clones take requests |
| Late flags are awaited for 15 s | Accepted. The predicate is the same, and a timeout fails. Flags for tracked writes must still precede their cut |
| Clients of an ended timeline and waits for old tokens stop before the last acknowledgement | Accepted. The new check forbids every later flag, and both could raise a correct one. The check of the seal runs first |
| A break that a promotion dropped needs no hold | Accepted. It flags no cut, and the oracle separately requires each last closed cut to be restorable |
| A write that a rollback with memory unpublished may be missing from a cut | Accepted. Only that fault marks a write, and its absence then requires a flag instead of failing P2 |

## Clients, stand-ins and promotion

| Change | Verdict |
|---|---|
| KB123 moves to `ImportLimitTest` | Accepted. A bounded token cannot list every import. The new cases use 7 and 50 forged imports, and assert the epoch of a real write |
| KB221 keeps every import or reports the drop | Accepted: changed on purpose by rule 22. It tests both sides of the bound |
| KB232 becomes `memberOfProtocol3TakesNoPartInTheCatalogLog` | Accepted: that member is now refused. The test accepts any failure of the promotion, and has no control with a current member |
| KB302 sends the lock timestamp | Accepted. The assertion is unchanged, and a case with the real library is new. **Gaps:** no test shows that the bug remains with the 2.0.0 library, and the decision shard's case sends only the 2.0.0 request |
| `PromotedDirectoryTimelineTest` and two cases of `CommittedStreamsTest` adopt first | Accepted: changed on purpose (KB195, KB199). The refusal before adoption is asserted, and the former message is asserted for `adopt` |
| `StandinClientTest` skips dependency frames, and loses its recovery client | Accepted. Sequence numbers are still asserted, and the recovery client is deleted |

## The writer election and the coordinators

| Change | Verdict |
|---|---|
| `twoCopiesDoNotShipDifferentDeltasForOneEpoch` expects no break | Accepted. The fault and the comparison of deltas are unchanged, and it now requires replication to all standbys. Another case requires a divergence if the isolated standby did store a marker |
| A rebooted source does not wait for a failed standby | Accepted: changed on purpose. `MarkerWitnessScenarioTest` checks four kinds of rollback, including the reboot that the wait protected against |
| `recoversTheTopologyAfterAllDisksAreLost(false)` confirms the new backup | Stricter. The old case asserted KB239 |
| KB239's `@KnownBug` also replaces the agents' directories | Accepted. It shows the remaining case with the same failure, and `ReplacedStandbysTest` gains a case with the fix |
| KB61's `@KnownBug` moves to `ExpiredFingerprintScenarioTest` | Stricter. The former test checks every commit and two absent proofs. The remaining limit before a seeding is not in the new test |
