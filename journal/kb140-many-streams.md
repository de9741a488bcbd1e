# KB140. Very many streams crashed the standbys after an outage

**Found by** an independent test of the stand-ins, with 65,000 idle streams and a link outage of 40 s.

**Cause.** A batch was bounded by compressed bytes. Such manifests compress well, and the store keeps all those of a batch decoded.

**Fix.** A batch also ends after 8 MiB of uncompressed manifests.

**Test.** `UnusualManifestTest.batchOfManifestsWithManyStreamsFitsIntoTheHeap`.

**Cost.** Such a backlog takes more syncs.
