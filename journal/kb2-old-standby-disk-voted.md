# KB2: an old standby disk voted

**Found by** the project's own records ([restart-gate.md](restart-gate.md#what-cannot-be-done)). An independent test then restored one standby from a snapshot while its
only reachable peer was stale. `promote` exited 0 without a confirmed row, and the intact standby dropped that cut when it returned.

**Cause.** A restarted standby trusted its disk unless a peer had seen it in a newer state.

**Fix.** It now needs proof, both peers, or an operator. Until then it stores data, but confirms no cut.

| Proof | Verdict |
|---|---|
| The boot id, on the disk | A directory or volume that is restored without a reboot has it too |
| A mark of a clean shutdown | So has a snapshot of the stopped node |
| The agents' watermark | Gone in a failover, and says nothing about holds or a promotion |
| **The log's end, in shared memory** (`ContinuityRecord`) | No rollback of the disk changes it, and it costs no fsync |

`crosscut recover --without NAME` is the operator's decision. It also works with one empty disk, so two standbys can always fail over. `restore` and `cuts` need no decision.

A catalog node that returns with announced cuts above a final cut refuses its peers' state, and so keeps them for `restore --from`. Status names them. It knows a cut as announced if it has
stored a peer's watermark above the final cut. Otherwise, or if it returns between the fence and the commit, it only logs the dropped cuts.

**Tests.** Three cases of `OldStandbyDiskScenarioTest` failed without the fix with "a promotion has dropped announced cut 49". `AbsentStandbyScenarioTest` covers the command,
and fails if the returning node does not keep its cuts. `RecoverTest` and `DroppedCutsTest` run the remedies on real processes. The seeds now roll back to snapshots that the stale peer cannot expose (KB68),
which catches the mutant `rule-11-trust-unproven-disk`.

**Rerun.** The case passes unchanged. Its control cannot be told from the fault, so a copy runs `crosscut recover --without standby-0` in the control alone, and passes.

**Cost.** A reboot while another standby of the group is down stops cuts, waits, holds and promotion until that one returns or an operator acts. So does the first start after an upgrade,
or with a new `/dev/shm`. The request needs protocol 4.

**Snapshots with memory** restore the proof too. They also end every connection, and the node has then run for less time than a peer's clock shows. `PeerState` now
carries that clock. At each new connection, `RollbackDetector` closes the gate if both of these hold:

- The node had saved over 1 s of cuts without that peer, or the peer has seen it in a newer state. For a process that has missed time, it suffices that the third node was current.
- It has missed over 1 s since their last contact, or its process has restarted since and the third node does not report.

It then needs the third node or `recover`, also after a restart. Wall clocks were rejected, because nothing need correct them after a restore. The agents were rejected, because
a failover has none. In `MemorySnapshotScenarioTest`, three cases fail without the fix, and a control promotes with a stale peer. No real virtual machine was restored.

The cost: while one standby is down, a second is paused or restarted, and the third fails. The first one's return then no longer resumes the backup by itself.

A peer that failed just at the snapshot was covered later; `runningStandbyWaitsAlthoughThePeerHasEveryCutOfTheSnapshot` fails without that. It costs more: if a standby is paused for over 1.5 s, loses its
connections, and a peer fails meanwhile, the backup waits for that peer or `recover`. A pause during an earlier outage of that peer needs neither.

**Limit.** The peer failed within 1 s of the snapshot, and the restored process is restarted before they meet, or the third node was down at the snapshot and returned. That remains an expected failure. The two nodes
then have the same bytes and messages as after a restart or pause without a rollback. Any protocol treats both alike, so closing it means that no restart ever recovers with one peer.
That was built, by dropping the first condition above. The expected failure passed, and six other scenarios failed, among them `restartWithinOneBootNeedsOnlyOnePeer` and a failover with two intact standbys.
A running node also answers readers until its first peer connects, and keeps its vote in the catalog log.

**An independent test of the fix** found [KB196](kb196-stale-continuity-record.md) and [KB200](kb200-disk-loss-between-fence-and-commit.md). In five rounds with two groups, each group lost one standby, and the others were rebooted,
killed or wiped. `recover` succeeded each time, the holds stayed, and the promotion had every row. An unprivileged user with umask 077 creates the record; the units themselves were read, not run.
The changed script keeps its trigger and check, and `StaleReportScenarioTest` keeps its assertions.
