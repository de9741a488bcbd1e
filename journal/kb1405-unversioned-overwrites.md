# Unversioned overwrites were never backed up (KB1405)

**Found by** an independent tester of 8636c883. MinIO's versioning was `Enabled` with `ExcludedPrefixes`. A healthy cut had a dependent row beside the first of two contents of a key.
An overwrite during a suspension of versioning between two listings did the same.

**Cause.** Every unversioned write of a key has the id `null`, so the index took the second for the first. The SDK drops MinIO's extension from the versioning status.

**Fix.** An excluded prefix counts as missing versioning: `doctor` reports an error, and no cut is saved. Such keys cannot be backed up, because a write destroys the content that a closed marker names.

A snapshot needs versioning, and has only versions from before its second. So a null version from that second on proves an unversioned write. `UnversionedWrites` looks for one whenever a token, the journal
or a listing names a null version that may be that recent, and the source is then seeded again. A new process finds the snapshot's second in the marker topic.

Adding the time to the fingerprint was the first idea. It misses two writes within a second, and the replaced version would look lost.

**Cost.** A write during a suspension leaves a gap. A bucket with excluded prefixes has no cuts until they are removed.

**Test.** `UnversionedWriteTest`.
