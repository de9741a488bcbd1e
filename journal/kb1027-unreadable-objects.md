# KB1027: one unreadable object stopped all cuts

**Found by** reading the documentation.

**Symptom.** An object with a customer-provided key entered a marker, and its download then failed forever. A seeding never ended.

**Cause.** A listing shows such an object, and nothing distinguished its refusal from a passing failure.

**Fix.** No retry and no privilege makes such an object readable, nor an archived one, so it is a missing dependency (rule 28): the cut is saved and flagged, and the operator acknowledges it. The marker deletes the key, so that an older version does not pass
for its state. The dependency's id names no version, so every process reports it as missing.

A snapshot omits the object, and appends a child of its node with the dependency. The first proposal of any process continues from that child. If a closed marker already has the object, the source is seeded again.
The reply to a HEAD has no error code, so a status of 400 is repeated as a GET.

| Option | Why not |
|---|---|
| Count an untracked write | It flags no cut, although the cut lacks an object |
| Treat every `AccessDenied` in the same way | A revoked privilege would drop every object of its duration, and need a reseed. A stall loses nothing, and ends with the grant |

**A mistake in the first version.** Its dependency had only the key, and for a snapshot only the first key. An acknowledgement waives equal dependencies, so a further version of that key, or a further object in a snapshot, would have flagged no cut.
A run on processes showed that a reseed after two acknowledgements opened no break. Each version, and each snapshot's set, now has its own id (`eachFurtherObjectChangesTheDependency`).

**Tests.** `UnreadableObjectTest`. In one run on processes, with a PostgreSQL source beside the bucket, both a seeded and a later object opened a break, cuts continued, and `acknowledge` ended it. No archived object was tested, because MinIO has none.

**Cost.** One more GET of one byte for each object that a listing resolves. The break's text says that the source was rolled back or cloned; only the agent's log names the object.

## An object that a policy denies

One such object still stopped the cuts of all sources. It is now unreadable in the same sense if its GET is denied between two successful reads of another object. `PrivilegeProbe` finds that object among 16 top-level directories and
16 versions of the first page, and remembers it. An absent key cannot serve as the probe, because AWS answers 404 with `s3:ListBucket` alone. A HEAD cannot either, because it needs no privilege on a KMS key.

If the probe finds nothing, the cuts wait as before (`absentPrivilegeOmitsNoObject`). `deniedObjectFlagsOneCutAndStopsNone` failed before, for a journal entry and a seeding. `repro/external/s3_settings_denials_and_listings.py` passed on processes. Nothing ran on AWS.

**Cost.** Up to about 20 more requests for each denied object. A mistaken policy on a prefix now gives flagged cuts, and needs a reseed after the grant, where it gave a stall. If it denies an object of a closed marker, that reseed starts at once.

That test failed once in 30 runs, with two dead connections in a row. MinIO closes a connection after a denied GET without `Connection: close`. In a loop of such requests, 993 of 1,989 failed on a pooled connection, and none of 1,973
once `ObjectClient` discarded it. No test forces that race.

**Expected failure.** `UnreadableObjectTest.deniedObjectStopsNoCutIfOnlyOneOfManyObjectsIsReadable`.
