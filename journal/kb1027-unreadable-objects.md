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
| Treat `AccessDenied` in the same way | A mistaken policy would drop every object of its duration, and need a reseed. A stall loses nothing, and ends with the grant. This is the remainder |

**A mistake in the first version.** Its dependency had only the key, and for a snapshot only the first key. An acknowledgement waives equal dependencies, so a further version of that key, or a further object in a snapshot, would have flagged no cut.
A run on processes showed that a reseed after two acknowledgements opened no break. Each version, and each snapshot's set, now has its own id (`eachFurtherObjectChangesTheDependency`).

**Tests.** `UnreadableObjectTest`. In one run on processes, with a PostgreSQL source beside the bucket, both a seeded and a later object opened a break, cuts continued, and `acknowledge` ended it. No archived object was tested, because MinIO has none.

**Cost.** One more GET of one byte for each object that a listing resolves. The break's text says that the source was rolled back or cloned; only the agent's log names the object.
