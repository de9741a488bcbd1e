# A restored topic's retention deleted records (KB1301, KB1801)

**Found by** an independent tester of 8636c883. In both cases `restore` exited with 0, and the destination then deleted records of the cut.

## KB1301

With `log.retention.hours = 720` in production, the restored topic got seven days, and lost 1,000 of 1,000 records that were 20 days old.

**Cause.** A marker omitted each setting that the broker labels `DEFAULT_CONFIG`. A value from a key in another unit has that label too. An omitted setting also became the destination's default, whatever that was.

**Fix.** `TopicDefaults` has Kafka's defaults of the settings that decide what a topic accepts and keeps. A marker stores any other effective value, and always `retention.ms`. A restore sets them all.
Storing all of a topic's nearly 40 settings would take about 80 bytes of a marker's 64 KiB for each topic, and an older destination would refuse the newer keys.

A cut of an earlier release without `retention.ms` cannot show production's value. Its topic gets -1 and a warning, because every other value can delete records.

## KB1801

With `cleanup.policy = compact,delete` and `retention.bytes`, two of three partitions lost a live key.

**Cause.** The backup keeps the records that compaction removes, and the restore fills unused offsets with abort records. So a partition can exceed a limit that production's meets, and the retention can run first.

**Fix.** The load counts each partition's bytes. If they exceed `retention.bytes`, the topic gets that size, plus the old limit if it is compacted, and a warning. Compacting during the load would need a map of all keys,
and each removed record would cost a filled gap. Waiting for the destination's cleaner has no bound, because it skips the active segment and obeys `min.compaction.lag.ms`.

**Cost.** The operator lowers those settings afterwards, and a restored topic no longer inherits them from its brokers.

**Test.** `RestoredContentTest`. The shared brokers of the tests now have different defaults.
