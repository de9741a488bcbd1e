# KB1157: a truncated object is reported as overwritten

**Found by** an independent tester of 8636c883.

**Symptom.** After an object's file was truncated, every `get` failed with `DOWNLOAD_LOST`, whose remedy is to get it again.

**Cause.** A chunk request names a blob and no key, so the server took every absent range for a trimmed blob.

**Fix.** After that error the client looks the key up again. A blob is deleted only after its key has changed, so the same blob id means damage: `STORAGE_FAILURE`.
The server cannot decide from its own record of the blob, because it deletes the file before that record, and after a full disk keeps the record.

**Test.** `ObjectStoreTest.absentRangeIsDamageUnlessTheObjectWasReplaced`. `FullDiskTest.objectWhoseOverwriteIsDiscardedFailsItsReadsAndCanBeReplaced` expected the wrong code for a missing file, and now expects this one.
