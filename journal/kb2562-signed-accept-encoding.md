# KB2562: a proxy that rewrote `Accept-Encoding` broke every listing

**Found by** a [second reader](review-read-paths-s3-recovery.md) of the [compressed listings](s3-at-the-peak.md), which caused it. It was in no release.

**Symptom.** Behind a proxy that removes the header, MinIO refused each `ListObjectVersions`.

**Cause.** `VersionListing` added the header before the signature. `V4CanonicalRequest` of SDK 2.59.7 omits only `connection`, `expect`, `transfer-encoding`, `user-agent`, `x-amzn-trace-id` and `x-forwarded-for`.

**Fix.** `RawHeaders`, the SDK's HTTP client, adds it to the signed request. Listings keep their connections, and are still compressed.

**Test.** `VersionListingTest.listingPassesAProxyThatRemovesAcceptEncoding`, which failed before the fix.
