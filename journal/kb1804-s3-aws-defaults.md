# Two behaviours of AWS that the S3 connector missed (KB1804, KB1806)

**Found by** an independent tester of 8636c883, by reading. Neither has run on AWS.

## The default checksum was not verified (KB1804)

AWS gives an object a CRC64NVME unless its upload has another checksum. The SDK skips that algorithm without its native library, so a damaged download was backed up. `Crc64NvmeValidation` computes it
with one table lookup for each byte. The native library would have added a binary for each platform. The SDK also skips the XXHASH checksums, which only a client's explicit choice produces. `XxHashValidation` computes those three with hash4j, in the byte order
of AWS's library. A checksum of a multipart upload's parts is skipped, as in the SDK. `XxHashTest` serves that library's test values from a stub, because MinIO stores none.

`Crc64NvmeTest` serves a damaged reply, and checks the algorithm against MinIO.

## An expired delete marker looked like a loss (KB1806)

On AWS, deleting an absent key creates a delete marker, and `ExpiredObjectDeleteMarker` removes it at any age. Both the listing and the check of the newest version took that for lost data.

`UnseenVersions` now counts an absent delete marker as lost only if the listing shows an object that it had hidden. A marker above no object never becomes the cut's newest version. Tolerating every absent
marker of an empty key would have been simpler, but an old disk that lacks a put and its deletion would then pass until the next listing.

A delete marker takes four of the index's 3 million entries. One that expires before any marker includes it is still a missing dependency. `ExpiredDeleteMarkerTest` shows the fix.

**Expected failure.** `ExpiredDeleteMarkerTest.journaledMarkerThatExpiresBeforeAnyCutIsNoLoss`, for KB1806.
