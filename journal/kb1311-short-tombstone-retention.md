# `delete.retention.ms = 0` prevented every cut (KB1311)

**Found by** an independent tester of 8636c883. One compacted topic with that setting, ten records and no tombstone failed each seeding, so no source got a cut.

**Cause.** A seeding that takes longer than the setting can read a record and then miss its tombstone. It failed whenever that was possible, without checking whether it had happened.

**Fix.** `TombstoneCheck` proves the read instead. A missed tombstone leaves an unused offset, and compaction has removed the cancelled record before it. So a slow read without an unused offset is right. One with such an offset
counts the records before the last one again, and fails only if their number has changed.

**Cost.** Such a partition is read up to twice. A seeding still starts again if the cleaner or the retention removes any of those records during a read that outlasts the setting.

**Test.** `CompactedSeedingTest`. It replaces `KafkaSourceTest.seedingThatCanMissATombstoneFails`, which required the failure for an empty topic; the new test lets a real cleaner remove the tombstone during the read.

**Not built.** The second read could list the records that are gone, so that a restore drops them instead. It must keep the tombstones, and cannot tell a committed one from an aborted one whose abort record it has missed.
`seedingThatTheCleanerOvertakesEnds` is the expected failure.
