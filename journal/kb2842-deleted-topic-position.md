# A position of a deleted topic flagged all cuts (KB2842)

**Found by** an independent tester of KB1010's fix. A producer's last record was in no marker when its topic was replaced, and over 65 s later the context carried that position to another topic.

**Cause.** The fix recognized an old position by the last marker's end or by its time. A carried position has no time.

**Fix.** Without an election that can have lost records, a missing position of a recreated topic counts as untracked. [KB1010](kb1010-deleted-kafka-topic.md) has what remains.

**Test.** `KafkaSourceTest.positionThatNoDeletedTopicExplainsIsMissing` required the flag for this input. It now requires it after such an election, and none without.

**Expected failure.** `UntrackedDependencyTest.lostRecordOfARecreatedTopicIsMissing`.
