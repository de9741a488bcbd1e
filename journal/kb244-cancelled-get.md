# KB244: a cancelled `get` went on downloading

**Found** as a lead in an independent test of the clients, and reproduced with a scripted server.

**Symptom.** The download of a large object kept its connection, its buffer and one of the 64 running transfers.

**Cause.** `ObjectStoreClient.get` returned a composed future, whose cancellation does not reach the inner one.

**Fix.** The end of that future cancels the download.

**Test.** `StandinClientTest.cancellingGetEndsItsDownload`, which fails without the fix.

**Cost.** None.
