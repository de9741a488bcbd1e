# The archive

## Problem

The peak adds 10 TB a day to each standby, so the retention was a day, and nothing was encrypted. The goal is 35 days of cuts (30 million, 360 TB) and seven years of month ends on an object store,
restorable without any node, while saving never waits for that store.

## The boundary with the standbys

| Option | Outcome |
|---|---|
| Upload the standbys' files | Rejected. The delta log interleaves all sources and differs between nodes, so each node would need its own copy, and a reader would need the standby's recovery code |
| Upload only the standbys' layers | Rejected. A layer has no cut inside it, so 35 days would shrink to the floors |
| Read like a restore, through `ReadStart`, `ReadDeltas` and `ReadFrames` | Chosen. It covers every replica group, falls over to an intact copy, and the archive implements the same three reads, so planning and restoring are shared code |

The standbys learn nothing new about deletion. The catalog keeps the floor below the first unarchived cut, and moves a hold out of `Retention.heldEpochs` once the archive has its base.

The archiver is a thread of the catalog's leader. A process of its own would need a role, a certificate, a unit and its own election.

## Two leaders

A deposed leader can run for any time. The first design had the catalog choose between competing indexes. It failed on paper: the catalog can lose its log and return to an index that has been deleted, and a reader
without nodes cannot ask it. So the archive decides, by a conditional write of the next index number. Three rules make any number of writers safe:

1. An index refers only to its predecessor's packs, and to packs that are named with its own number.
2. A writer deletes only packs whose number is at most that of an index which it has read as the newest, and which that index lacks.
3. Expiry uses a committed state of the catalog. An outdated one only retains more, because a hold is granted only on a retained cut.

A late writer can create a number that was deleted, so it trusts only a listing after its write. A random id in the catalog and the index keeps another catalog, which lacks the holds, from deleting anything.

## Encryption

Tink's streaming AEAD needs a request for the header of each object before a range, and tries each key of the keyset in turn. Pages of 1 MiB under Tink's AEAD need one request, name their key, and get their
length from the authenticated index. Seven years at the peak are 2.6e10 pages, above the 2^32 messages that random AES-GCM nonces allow, so the keys are XAES-256-GCM. A key file that holds all data keys would never retire
a key; wrapping them in the archive does.

## Metadata

One index entry for each source and minute would be 50,000 entries for each source. An entry for each minute, with a directory inside the pack, makes the index independent of the source count.

## Repair

| Option | Outcome |
|---|---|
| `verify` rewrites the pack and commits an index | Rejected on paper. A pack of the peak takes a minute, so it always loses the number to the leader, or else discards the leader's unfinished base |
| The index lists the damaged packs | Rejected for the same race |
| An empty object `damage/...` asks the leader | Chosen. It needs no authentication, because the leader reads the object again, and the alert outlasts the leader |

The first version scrubbed only after a successful round. Its test on MinIO happened to delete the newest segment, whose last hash chain every round reads, and archiving stopped for good, as it does in 3.0.0.
Now any read of a round that meets damage reports it.

## Object Lock

A lock protects a version, not a name. The cluster's keys can still add delete markers, newer versions, a newer index without the cut, or a keyring for another key.

| Option | Outcome |
|---|---|
| The bucket's default retention | It counts from each upload, but a new cut needs layers of any age, and a hold needs its own date |
| Locks in the `PUT` | The packs of an interrupted round could never be deleted |
| Lock the packs of an index just before it is written, and record the cuts' dates in it | Chosen. The difference between two indexes is what must be extended |
| Readers detect a hostile index | Impossible: it is authentic, and equals a legitimate release |
| Readers take a time, and ignore later versions and all delete markers | Chosen. Honoring the markers fails, because the index with the long lock is soon deleted in the regular way |

Dates come from the store's `Date` header, because a node's wrong clock would lock for years. The cost is one request for each object of the live data, four times in the retention. It has not been measured at scale.

## Not done

- A base is copied within one commit, so an interruption repeats it.

## What is archived

Every minute, or four times in `retention` if that is more often, the catalog's leader copies the new deltas of all replica groups. It reads each object back, and only then lets the
standbys' floor pass those cuts. Saving never waits for it.

It also copies the standbys' base for each hold, and about 32 times in the archive's retention. A restore replays the deltas after the newest base before its cut. Bases share their
layers. A layer that is a copy of deltas only refers to them, and gets a pack of its own when they expire. So the archive has one copy of a byte, unless the standbys have merged its layer.
