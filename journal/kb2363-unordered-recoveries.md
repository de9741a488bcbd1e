# KB2363, KB2521: recoveries that omit each other's standbys

**Found by** the tester of the [first fix](kb1152-promotion-dropped-by-recover.md) (KB2363), and by the seeded run that was written for this one (KB2521).

**Symptom.** Two standbys recovered without the third. Later one of them failed, the other lost its disk, and the third recovered with the empty disk. When the failed one returned:

- KB2363: its peers adopted a promotion that they had forgotten, and dropped confirmed cuts.
- KB2521: its retention replaced theirs, so a hold that they had placed was gone. By reading, its floor could also pass the final cut.

**Cause.** Both comparisons asked whose `recoveryCount` is higher. The two recoveries share only the disk that was lost, so their counts are not ordered.

## The rule

Each recovery gets a random id, and a node has *missed* a recovery if it lacks that id. Sets are compared instead of counts.

- A catalog node stores a new id in `recoveries` before it opens without a peer. The other survivor must be connected, so that the node has its present fence.
- A node takes a peer's ids only if it has recovered itself, and durably has exactly that peer's fence and promotion. So an id says that the recovery has dropped nothing that its holder has.
- A fence or promotion is dropped if its node has missed a recovery of a peer that lacks it, unless the third node confirms it.
- The third node confirms it if it has it too, and has that peer's ids, or both holders have recovered, or both have an id that the peer lacks. An empty disk that has copied it meets none of these.
- The catalog log gives each increase of the count an id of its own. A retention that lacks one of another's is merged with it, as one with a lower count is.

The counts still apply, for recoveries of earlier releases.

| Option | Verdict |
|---|---|
| Store `omittedPeers` | A node that is down while the omitted one rejoins and promotes would refuse that promotion (`laggingStandbyAdoptsAPromotionOfTheStandbyThatItHasOmitted`). A name also misses a dropped promotion that arrives through an empty disk |
| Two nodes with one promotion always win, as after KB2361 | An empty disk that meets the returning node first becomes the second. The mutant `rule-11-copy-confirms-dropped-promotion` is this option |
| Take a peer's ids whenever there is no conflict | A resumed node has a stale history of the third, sees no conflict, and would validate its own dropped promotion |
| Order recoveries by the wall clock | Safety would depend on clocks |
| The survivors raise their term before they admit the returning node | After a reboot of all three they need that node to elect a leader, so this deadlocks |
| Use the file's ids in the retention too | A node takes a peer's ids before it has merged that peer's holds |

Only the chosen rule and the mutants were run, with 120 seeds. The other verdicts are from reading.

## The remainders of KB1152, KB1153 and KB284

- **An excluded node that reached no peer served frames.** A reader that has seen a recovery now sends its history with each request, and that node refuses.
- **The dropped services connected as the next timeline 2.** `promote` writes `promotion_id`, and agents and coordinators send it. After a recovery, a standby admits only the id of its promotion, and none between the fence and the commit.
- **A node that met one peer before a promotion's commit discarded the dropped cuts.** After a recovery, a peer that has not reported counts as lacking them, as it does when a connection opens.

**Tests.** `RecoverySimulationTest` runs one to four recoveries without random nodes, each with a hold or perhaps a promotion. The last omitted node then returns while its peers run, restart, reboot or lose a disk.
Three mutants restore the old rules. The one that forgets the file survived rolling restarts, in which each node gets the ids from its peer, so it needs a reboot of both. `AbsentStandbyScenarioTest` has a fixed schedule for each symptom above.

**Cost.** One small file, and optional fields in `Hello`, `Request`, `NodeReport`, the retention and the tick. An earlier release refuses a promoted configuration, for its new key.
Two nodes that have omitted each other, and differ in a promotion, refuse each other until the third runs. If its disk is lost too, the operator chooses one, as status says.

**Limits, from reading.**

- A dropped node that reaches no peer still answers a reader that reaches no other standby. It also makes `promote` refuse, because it is on a later timeline.
- A promoted configuration of an earlier release has no `promotion_id`, so its services are admitted.
- A failover host keeps running the services of a dropped promotion. The standbys refuse them.
- If the dropped node's recovery is also on a restored snapshot of a peer's disk, two disks have it, and it wins.
- A node that returns during `promote --accept-loss-after` discards the cuts whose loss the operator has accepted.

**Rerun.** `earlier_recovery_revives_promotion.py` passes, and showed [KB2522](kb2522-dropped-standby-stops-cuts.md). A first run was ended by a limit of 200 s before its last check.

## A return while production runs

`RecoverySimulationTest` has no primary region, so it checks neither cuts nor services. `ReturningStandbySimulationTest` drops a promotion or a planned switchover, lets the old primary save cuts, and returns the omitted standby
alone, after restarts, isolated from its peers, or during a link outage. Twelve seeds pass. Seed 1 catches both mutants: `rule-11-adopt-dropped-promotion` drops 189 confirmed cuts, and `rule-16-dropped-switchover-seals` seals production.

A reader that reaches only the dropped standby, which reaches no peer, cannot be protected. Both are in the same state as if the other two had been destroyed without a recovery, and `restore` must work then.
