# KB2843: each draft of an S3 backlog read the rest of the journal

**Found by** a [second tester](retest-kafka-compaction-and-s3-intents.md), who read the fix of [KB2763](kb2763-takeover-counts-tracked-writes.md). No run showed it, and no release had it.

**Cause.** A draft with an unjournaled version looked for its entry from the draft's end to the journal's. Five minutes of the peak are 600 drafts, which could read 360 million entries.

**Fix.** It reads 8,000 entries, and then continues at the backlog's end, as it did before KB2763. The marker includes the skipped entries anyway.

**Test.** `JournalTailTest.readerSkipsOnlyTheDistantPartOfABacklog`.

**Cost.** A tracked deletion or multipart upload whose entry is further ahead counts as untracked. An intent whose result is skipped stays open, as in [KB1006](kb1006-s3-untracked-versions.md).
