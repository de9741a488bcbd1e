# `doctor` passed an unreplicated `__consumer_offsets` (KB1310)

**Found by** an independent tester of 8636c883. With `offsets.topic.replication.factor = 1`, `doctor` printed "ok", and the loss of one broker stopped all cuts.

**Cause.** The check of the replicas was among those of a topic's settings, which that topic skips. It now applies to every topic that a cut reads. Cuts still wait for that log, because they would otherwise report
an age that their group offsets do not have.

**Test.** `KafkaSecurityTest.inspectionNamesEachUnsafeSetting`.
