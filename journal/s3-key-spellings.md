# The S3 wrapper named keys that the server did not have

**Found** while following a lead of an independent tester of 8636c883. The first case flagged the cuts or dropped the dependency, and the second made the next write untracked.

| Case | Cause | Fix |
|---|---|---|
| An application's interceptor adds a prefix to each key | The wrapper recorded the request before that interceptor, and the reply after it. Its own lookups got the prefix too | It records the request as it is sent, and the reply as it arrives. `LookupInterceptor` restores the names in lookups, and leaves other changes, such as of the expected owner |
| A key has a control character | The wrapper's listings were not URL-encoded, and the SDK could not parse the XML | Lookups ask for URL encoding |

The Python wrapper's listings were already encoded. It still records a key as the application passed it, and does not support a botocore hook that rewrites keys.

**Test.** `KeySpellingTest`.
