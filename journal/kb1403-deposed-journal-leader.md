# A deposed leader of the S3 journal looked fresh (KB1403)

**Found by** an independent tester of 8636c883. The journal's leader was cut off from the other brokers, but not from the agent. Status showed an age of 0.4 s for a cut that lacked
an object journaled 10 s earlier. A dependent row then flagged all later cuts, because its journal position seemed not to exist.

**Cause.** `TopicReader` took the end offset from a consumer, which stays with a broker that answers.

**Fix.** Both topics' offsets come from the Kafka connector's `ClusterClient`, which confirms a leader with its in-sync replicas ([KB1302](kb1302-deposed-kafka-leader.md)). The topic id comes from the
same answer, so a journal that is created again is noticed at once, and not up to a second later. The consumer had the same fault in a fetch: a deposed leader returns nothing at its end, and
`OFFSET_OUT_OF_RANGE` above it, which would have started a reseed. After either, the reader opens a new consumer on the confirmed leader, and trusts only that one's answer.

A write with `acks=all` would also prove the leader, but the agent may only read the journal. `Admin.describeTopics` can ask the deposed broker.

**Cost.** One more round trip to Kafka in each proposal. While an in-sync follower is silent, cuts wait until it is fenced, as the applications' journal writes do. The module depends on the Kafka connector.

**Test.** `DeposedLeaderTest`, on scripted brokers.

## A leader that was the only in-sync replica

Nobody confirms such a leader, and an eligible replica can replace it unnoticed. A replicated journal must have `min.insync.replicas` of 2 or more, so that leader accepts no entry anyway. `Journal` now refuses its end offset, and the cuts wait.
They waited before from the next marker node on, which each listing writes, if the marker topic had lost the same replicas. `journalHasNoEndWhileItsLeaderIsTheOnlyInSyncReplica` failed before.
The journal's reader also has the check of [KB1302](kb1302-deposed-kafka-leader.md), which was built at the same time and covers most of this case. Removing this second check would let cuts continue slightly longer; that was not done.

A deposed minority of the replicas fails the check of its controller's log in [KB1302](kb1302-deposed-kafka-leader.md). A deposed majority still confirms its leader.

**Expected failure.** `DeposedLeaderTest.journalEndsAtTheSuccessorOfAMajorityWithoutAController`.
