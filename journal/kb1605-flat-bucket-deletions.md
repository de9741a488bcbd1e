# KB1605: a batch deletion in a flat bucket stalled the cuts

**Found by** an independent tester of 8636c883. The same cause stalled cuts under skewed keys, which the [load script](s3-at-the-peak.md) showed.

**Symptom.** After a tracked deletion of 1,000 keys in a directory of 100,000, no cut was saved for 30 to over 105 s.

**Cause.** `KeyResolver` listed each key unless it had exactly one new version, and that was an object. MinIO reads the whole directory for a listing, whatever its prefix (`WalkDir` in `metacache-walk.go`).
One timeout discarded all work of the draft, which could have 100,000 keys.

**Fix.** The order of a key's versions matters only if the cut neither has nor needs the newest one. So the resolver takes the newest from the prefetched GET, whose 404 names a delete marker, and the others from earlier lookups or a HEAD each.
The prefetcher keeps one lookup for each write of a key. A draft has about 2,000 versions at most.

MinIO sends a delete marker's time only in listings. The reply's `Date` is an upper bound, which suffices for a marker that the journal names. It does not show whether a listing has already added an old marker, nor whether the marker
hides an object, so that its absence would prove a loss. So the draft's last write is still listed if it is a deletion of a later second than the cut's newest version.

| Option | Result |
|---|---|
| One listing over the range of the batch's keys | Not built. For scattered keys it reads the whole bucket |
| Always take the newest version | Not built. A busy key brings newer dependencies in each round |
| No listing, with bounded times | Chosen |

**Tests.** `RequestCountTest.deletionsListAtMostOneKey` and `overwrittenKeysNeedNoListing`. `lossOfTheLastJournaledDeletionStopsTheNextProposal` and `readOfAnOldDeleteMarkerAddsNoUntrackedWrite` guard the two exceptions.

**Remainder (KB2461).** A key is still listed if it was written again before its lookup ran, which is common only for the busiest keys; if over eight of its versions need a HEAD; and for each closure that depends on an old or unwrapped delete marker.
Each such listing costs MinIO about 60 ms for 100,000 keys in the directory.
