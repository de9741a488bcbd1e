# KB1152, KB1153: a standby returned with a promotion that `recover` had dropped

**Found by** an independent tester of 8636c883.

**Symptom.** Standby 2 misses a promotion, standby 1 loses its disk, and standby 0 is down, so `recover --without standby-0` forgets that promotion. When standby 0 returned:

- KB1153, after the old primary had continued: both peers adopted its promotion, dropped every cut confirmed since, and fenced production.
- KB1152, after a second promotion: the two timelines 2 merged, and one cut restored differently from different standbys.

**Cause.** Every comparison used the timeline's number. `recover` is the one operation after which a number can be used twice.

**Fix.** A catalog node's `Hello` has its `PromotionHistory`: its fence, the owner and final cut of each promotion, and its recovery count. It repeats the `Hello` when that changes.
A node with the lower count whose fence or newest promotion the other lacks is dropped. The two refuse each other. The dropped node stays `recovering`, sends no state, and serves no read or decision, like one with
another backup's directory. Its disk is unchanged. `WatermarkReader` applies the same comparison, because a paused node answers its queued requests before it hears from a peer.

| Option | Verdict |
|---|---|
| Adopt the forgotten promotion if the peers have saved nothing since | It races with a second `promote`, and with the old primary's next cut |
| Compare final cuts only | Equal in the tester's case: the primary was lost before both promotions |
| The recovery count alone | It is committed about a second after the peers save cuts again. They therefore also name the omitted node, in memory, until they admit it |
| Let the dropped node serve `restore --from` | One cut number would have two contents, with exit code 0. The operator isolates the node first |
| Compare in every replica group | Other groups know only the newest promotion, so two lagging nodes would look dropped. They also report a promotion to the catalog before it recovers |

**Tests.** In `AbsentStandbyScenarioTest`, the two `forgottenPromotion...` tests, `readerIgnoresANodeThatHasNotLearnedOfItsDroppedPromotion` and `emptyDiskDoesNotAdoptADroppedPromotion` fail without the fix.
`returningStandbyWithAKnownPromotionIsAdmitted` is the control.

**Cost.** One optional field in `Hello`, and no stored change. A standby with only a forgotten fence needs an empty directory too, unless a promotion follows.

**A regression, KB2361,** found by the tester of this fix. The omitted standby had taken part in two earlier recoveries, so its count was the higher one. Both healthy standbys excluded themselves, and advised erasing their disks.
Counts of different branches are not ordered. A promotion that two nodes have is therefore never dropped, and a node advises erasing only once both peers have shown a history. Test: `returningStandbyWithAHigherRecoveryCountDoesNotExcludeItsPeers`.

**Remainders,** which [a later fix](kb2363-unordered-recoveries.md) has ended.

- A dropped node that agents or a restore can reach, but neither peer, still serves frames.
- After recoveries that omit different nodes, the returning one can have an equal or higher count. Different promotions of one timeline are then still refused, but KB1153's case is not, once the peers have restarted.
  The tester has shown that as KB2363, which has an expected-failure test. Storing `omittedPeers` would end it, but lets a lagging node refuse a later, valid promotion; that is not built.
- Nothing stops the services of the forgotten promotion from connecting as the second timeline 2.
