# KB363: an S3 cut lacked an object without a flag

| Case | Options | Choice |
|---|---|---|
| A copy races with an overwrite of its source. The intent named the older version, and a reader can pull the copy into a cut before its journal entry | Let the agent add the source's newest version; `If-Match` and a retry; name the version | Name it. The agent would have to remember intents across takeovers, and an interceptor cannot retry. The wrapper's HEAD replaces a listing. Copies now need `s3:GetObjectVersion` |
| The bucket and its topics return to old disks. The lost marker node named the version to check, and its loss caused an automatic reseed | Never reseed automatically; put that version in the position | In the position, which grows from 57 to about 110 bytes. `verifyMarker`, which precedes each automatic reseed, checks the bucket before the topic |
| MinIO lists no `a/b` while `a` exists | None was found | Open. No request shows such a key to a client that does not know its name |

The second check has the resolution of `LastModified`: it misses an old disk that has the cut's newest version, but lacks another of the same second.

MinIO's source confirms the last case (`WalkDir` in `cmd/metacache-walk.go`, January 2025). A walk does not descend into a directory that is an object, and one that starts in such a directory ends at once,
whatever its prefix or marker. If the backup already has `a/b` when `a` appears, the source diverged, until [KB1001](kb1001-hidden-keys.md) was fixed.

So the last case has no fix through the S3 API. The source of February 2026 was read for a way around: `listPath` takes the walk's directory from the prefix alone, `ForwardTo` only skips entries, and the one exception needs a placeholder `a/`, which the agent may not write.
A bucket with `a`, and one with `a` and `a/b`, answer alike to every listing of the agent that does not contain the name `b`. Nor can a flag help, because any object can hide others. MinIO's notifications would name new keys, but only while the agent is connected, and none for a seeding.
