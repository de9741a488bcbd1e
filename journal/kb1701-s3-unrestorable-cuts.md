# One header or setting made a bucket unrestorable (KB1701, KB1704)

**Found by** an independent tester of 8636c883.

## A header outside ASCII (KB1701)

`Content-Disposition` with an accented file name aborted every restore with a signature error. The backup has each byte of a header as one character. The SDK signs such a value as UTF-8, and its HTTP client
sends it as ISO 8859-1, with `?` for the bytes 0x80 to 0x9F.

| Option | Result |
|---|---|
| Sign the decoded text | MinIO collapses Unicode spaces before it signs, and the SDK does not. Latin-1 bytes have no such text |
| Pass the header as a query parameter | Only MinIO is known to read those, and only UTF-8 can be sent |
| Encode it as ASCII | The copy differs from production |
| Add it after the signature, on a connection that keeps the bytes | Chosen: `RawHeaders` |

AWS requires signed `x-amz-` headers. After a refusal, those are sent as encoded words of RFC 2047, with a warning. That path has not run on AWS. The stored format is unchanged, so existing cuts restore.

Any object that the destination refuses also ended the restore. The others are now uploaded, and the error names it. No checkpoint passes it, so a repeated command cannot succeed without it.

## A default retention (KB1704)

The destination locked the restore's marker object, so its deletion by id failed, and no restore could finish. A delete marker now hides it, with a warning, which also finishes a restore that was stuck.
A shorter retention for that object would have needed another privilege.

**Tests.** `S3RestoreTest`: `headersOutsideAsciiKeepTheirBytes`, `refusedObjectIsNamedAndTheOthersAreRestored` and `destinationWithADefaultRetentionIsRestored`.
