# KB2702: an object with about 85 metadata keys stopped all cuts

**Found by** an independent tester, on processes. The agent's GET failed forever with `Maximum header count exceeded`, for 350 bytes of metadata.

**Cause.** Each key is a header, and Apache's HTTP client accepts 100 by default, in lines of 8 KiB.

**Fix.** The client of every GET and HEAD of an object accepts 4,096 headers of 32 KiB. S3 allows 8 KB of headers in a put. No other reply has an object's metadata.

**Test.** `S3RestoreTest.objectWithManyMetadataKeysIsRestored` failed before.
