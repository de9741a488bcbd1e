# KB2661, KB2844: old Kafka disks can pass for the deletion of a topic

**Found by** reading: KB2661 by the author of [KB1010's fix](kb1010-deleted-kafka-topic.md), which causes both, and KB2844 by its second tester.

**KB2844 is fixed.** A marker of an earlier release has no offset of the controller's log, and an idle cluster keeps that marker. Any absent topic then passed for deleted. Without that offset it is now a divergence, as it was before.
`KafkaSourceTest.recreatedTopicHasDivergedOnlyIfTheClusterHasLostOtherData` shows it.

**KB2661 is open,** and `OldDiskTest` is its expected failure. All controllers return to disks from before a topic's creation, no other backed-up log has lost a record since, and the controller's log grows past the marker's offset before an agent connects.
The source is then seeded without a flag, where it used to diverge.

**Why the fix stays.** Before it, each ordinary deletion stopped the cuts of all sources until an operator acted. The new case needs a rollback of the whole cluster, idle other topics and an absent agent.
It is a wrong answer, however, and the old bug was none. A hash of the controller's log would tell the two apart, but reading that log needs `CLUSTER_ACTION` on a controller's listener.
