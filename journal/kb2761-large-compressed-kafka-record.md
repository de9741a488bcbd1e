# A large compressed record ended every Kafka agent (KB2761)

**Found by** an independent tester. A zstd record of over 100 MB fits into a batch of 1 MB, and each agent that scanned it ran out of heap.

**Cause.** `TokenReader` decompressed whole records.

**Fix.** It skips everything but the token in the stream. A token above its limit of 1 MiB is skipped too, and counts as untracked, as before.

**Test.** `TokenReaderTest.compressedRecordIsNotCopiedToTheHeap` counts the allocated bytes.

**What remains.** `restore` and the audit commands still hold such a record in their larger heap.
