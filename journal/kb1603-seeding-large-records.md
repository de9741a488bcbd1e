# Seeding large records exhausted the agent's heap (KB1603)

**Found by** an independent tester of 8636c883. With 450 MB of Kafka records of 7.5 MB, the agent and each successor ended with `OutOfMemoryError`.

**Cause.** `SnapshotReader` read 16 batches ahead, whatever their size: 120 MB, and copies of them. The snapshot's connection also cached 64 MiB of batches that it never used again. The heap has 400 MB.

**Fix.** The reader stops at 16 MiB, for every connector. A Kafka snapshot keeps only its last fetch. Batches of the usual 256 KiB never reach the new limit.

**Test.** `SnapshotReaderTest.readsFewerLargeRecordsAheadAndLosesNone`. The tester's script depends on timing, and has passed without the fix.
