# KB1001, KB1054: a key that MinIO hides caused a false divergence

**Found by** reading the project's records. The backup had `a/b`, and then `a` was written, or the wrapper wrote `a/b` after `a`. The next listing lacked `a/b`, so the source diverged, and the prescribed reseed dropped the object.

**Cause.** The listing was the only evidence that a version still exists, and the agent kept no names.

**Fix.** `HiddenVersions` explains the difference before it counts as a loss.

- The index keeps the names of its last 50,000 versions with a slash. An unlisted one is not lost if an object hides it and a HEAD request finds it.
- For older versions, each listing keeps the digest of up to 250,000 directories. The next one subtracts those that have become an object and list nothing.

The agent logs an error with the hiding key. Not advancing the bucket's second age would have shown it in status, but the digest would then differ again after each takeover.

**Test.** The case of `VersionListingTest` that required the divergence (KB1054) now requires the objects in the cut, for recent and for old versions, and still a divergence after a real loss.

**Cost.** Up to about 25 MB by calculation, and one hash for each level of a listed key.

## A hiding key excused a real loss (KB2564)

**Found by** [reading](review-read-paths-s3-recovery.md) that fix. A directory whose old versions were all lost has the same listing as a hidden one, also on AWS, so it was subtracted too. Each listing now keeps the name of one version in each directory,
within 24 MB, and the directory counts as hidden only if a HEAD finds that version. `lossOfAllOldVersionsBelowAnObjectIsADivergence` failed before.

## Tracked requests on a hidden key

Three paths listed the key, and found nothing. `trackedRequestsOnHiddenKeysNeedNoListing` has them, and `test_s3_replies.py` the last.

| Path | Effect | Fix |
|---|---|---|
| The agent needs a version that is not the newest | A flagged cut | It takes the newest, which a HEAD finds |
| A draft's last write is a deletion | A flagged cut, and the key stayed in all later cuts | It keeps the result of the HEAD |
| A wrapper looks up the version behind a reply such as 304 or 412 | The dependency was dropped without a count | A HEAD follows an empty listing of a key with a slash |

## What remains

The source still diverges beyond those bounds, if the hiding object appears between two agents' listings, or if it is removed and old keys appear again. A loss below a hiding object is not noticed once
the version is old. A seeding and the listing cannot learn the name of a hidden key, which is [KB363](kb363-s3-cut-lacks-object.md).
