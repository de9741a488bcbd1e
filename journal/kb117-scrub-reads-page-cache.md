# KB117: `verify` and the scrub read the page cache

**Found by** an independent test of the standbys.

**Symptom.** `verify` exited with 0 although a bit had flipped on the device. Compaction, which reads the device, then retried without a log line.

**Cause.** Neither the scrub's readers nor the index bypassed the cache.

**Fix.** Both use direct I/O, and compaction logs an unreadable input.

**Test.** `DeviceDamageTest`; without the fix it finds no damage in the log or the index.

**Rerun.** The case passes.

**Cost.** `verify` and the scrub wait for the device for each delta, and compaction reads one more block for each. The slowdown was not measured.

**An independent test of the fix** ran `verify` 14 times under load on ext4, each after a disk fill. Direct reads reported no false damage.
