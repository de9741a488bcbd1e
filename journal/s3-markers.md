# Markers of a bucket

## Problem

Rule 29 says that a marker's positions alone determine its records, in any process, and positions pass through Raft ten times a second. A bucket has no log.
The prototype had shown that a cut must be a prefix of the clients' journal plus a set of versions: appending a required version to the journal pulls in all
newer entries, and the closure never ends. Three things make that hard to name. The set is unbounded. A version must not replace a newer one that an earlier cut
has, although the agent may be new. And a listing must know what the backup lacks.

The options below were compared by reasoning. Only the chosen one was built. In one run of 200 cuts, at 219 puts of 20 KB a second on 32 cores with a load
average of 59, a proposal took 27 ms at the median and 61 ms at p99, and reading its objects 18 and 47 ms. That is far from the few milliseconds that a round should take.
A proposal reads the journal and sends a HEAD for each key; doing both as entries arrive is the first thing to try.

## Where the set lives

| Option | Why not |
|---|---|
| In the position | An item id has 60 to 2,000 bytes, and a position at most 64 KiB. A listing can add thousands |
| A linear topic that the agent appends to | An abandoned proposal, or a deposed agent's, becomes part of later cuts. It needs fencing, and a new agent must replay it to avoid going back |
| Each version under its own key in the backup, ordered at restore | Overwritten versions are never compacted. `LastModified` ties, so it is no order |
| **A tree of nodes in a topic** | Chosen |

Each node has its parent's offset and hash, its versions, their merged tokens and the journal offset. A position names one node, and has 41 bytes. A proposal
that is never committed is a branch without a reader. The cost is one Kafka write for each step of a closure that adds something, and that records cannot be
shipped before their marker is closed.

## Each key's order

Taking the newest version whenever any is required never goes back, but for a busy key it brings newer dependencies in each round. Taking exactly the required
version ends the closure, but needs to know whether the cut has a newer one. A full index of the bucket knows that, but takes time in proportion to the bucket to rebuild.

`KeyResolver` walks the key's versions from the newest, and stops at the first that the cut has, needs, or *may* have. `VersionIndex` caches recent versions, and each
node has the highest `LastModified` so far. A new agent starts with an empty cache, and treats everything up to that time as uncertain. That bound is in the past, so the
closure still ends, and a takeover reads one node. A superseded version gets no record, but its token is reported, because its reader depends on it.

The SDK splits a listing into versions and delete markers, and their times tie. `ListingOrder` takes the order from the reply's XML. MinIO takes a version's time before it
locks the key (`erasure-object.go`), so a new version can appear behind an existing one; nothing here assumes otherwise.

## What the listing must add

Each complete listing raises `listedSecond` to its start minus `max_upload_s`. Everything older is in the cut, so the cache needs only newer versions. That is an assumption
about the server, so each listing checks it: it digests the bucket's state at the previous `listedSecond`, and compares that with the previous listing's digest. It also
requires every cached version to be present. That detects an old disk, a deleted current version and a late upload, but cannot tell them apart. An automatic reseed would accept
lost data without a flag, so the source diverges.

Bucket notifications were not built. They need settings on the server, differ between servers and can be lost, so the listing is needed anyway. They would only shorten the second age.

## Seeding

A snapshot is the newest version of each key before a second of the server's clock. `openSnapshot` reads the journal's end and then waits for that clock to tick. The snapshot adds its versions to the cache,
so the first listing ships none again.

On a server that dates a multipart upload by its start, one that completes during the seeding can be in the snapshot. Its intent precedes it in the journal, so a marker that follows the snapshot's last page has its
dependencies. The source refuses an earlier marker. An earlier version placed markers during the seeding, and had that defect.

## Lost data

The listing found an old disk only after up to `listing_interval_s` and two passes, and the cuts of that time mixed two histories without a flag. A version that was gone before it was read caused an
automatic reseed, which accepted the loss without a flag too.

| Option | Result |
|---|---|
| A version that the agent writes, as the PostgreSQL connector does | Needs a write privilege on production's bucket |
| Check all recent versions after a broken connection | A load balancer hides the restart |
| One HEAD for each marker, of the newest version in the cut | Chosen. An old disk lacks a suffix of the writes, so it lacks that one |

The check follows the reading of the new versions. Any other loss is still found by the listing, which now flags the cuts since the start of the previous pass. An absent version counts as expired only if it
is older than `max_upload_s` and its key has a newer one.

## The wrapper

A write's journal entry carries the context's token, so its acknowledgement replaces that token by one journal position (rule 24). Without that, a context that only uses S3
outgrew the 2 KB of metadata after about 25 puts, by calculation. A required version whose entry has not arrived takes its token from its metadata, and from the intents for its
key in the rest of the journal. Such an intent can belong to a later write of that key. That is the one case in which a dependency is newer than its dependent.

## Wrong guesses

- That the SDK leaves the keys of delete markers URL-encoded. Version 2.59.7 decodes them, and decoding twice lost deletions of keys with a plus sign.
- That an interceptor sees a copy's `sourceBucket` and `sourceKey`. The client has already folded them into `copySource`.
- That a quiet batch deletion could look up its delete markers afterwards. They then counted as untracked, so the wrapper asks for the full reply and hides it.
- That a listing has every key. MinIO omits `a/b` while `a` exists. A second guess was that a listing of the prefix `a/` or `a/b` shows it; both are empty (January 2025). So no seeding can find it. What can be right is closure: an old version counts as listed only
  if no object hides its key (`HiddenKeys`, one cached HEAD for each directory), and is otherwise a missing dependency.
- That four MinIO nodes can run on loopback. In a container, MinIO waits for each address to resolve to another one, so the tests use one node.
