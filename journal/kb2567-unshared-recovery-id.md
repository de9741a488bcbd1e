# KB2567: a recovery that one standby knew excluded the other two

**Found by** a [second reader](review-read-paths-s3-recovery.md), and then shown in the simulator.

**Symptom.** Standby 1 stored a recovery id, and failed before standby 2 had it. Standbys 0 and 2 promoted. When standby 1 returned, both declared their promotion dropped, and advised erasing their disks.

**Cause.** Two recovered holders confirm a promotion, but a node without recovery ids announced `isDiskCurrent` as false, to save a repeated `Hello`.

**Fix.** It announces the true value once it has a fence or promotion. A node also refuses a peer whose promotion the third node has dropped. Otherwise an empty disk could take the state of both,
recover, and count as the second holder.

**Test.** `DroppedPromotionScenarioTest.recoveryThatOnlyOneStandbyKnowsDropsNoPromotionOfTheOthers` fails without the fix. The refusal has no test of its own.

**Cost.** One more `Hello` on each connection of a restarted standby after a promotion.

**Limit, from reading.** If one of the two reboots and the third returns before it has recovered, they are still excluded. Such a node cannot show that it is not a copy.
