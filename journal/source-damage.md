# Damage at a source

## The problem

Release 1.0.0 read a blob's bytes, gave each frame a fresh checksum, and shipped it. Only a restore compared the blob with the
SHA-256 in its record. After one flipped bit in an unshipped or unseeded blob, status, `wait` and `verify` were content, no later cut
restored, and the last good cut expired. A missing blob was reported as a divergence, with a blob id but no key, and the reseed that
status advised met the same blob again.

Two properties of shipping make the obvious fix, hashing the blob as it is sent, insufficient:

- Chunks are shipped during the upload, before the SHA-256 exists, and possibly by an earlier agent process.
- A standby names a chunk by blob id and index, and never replaces one. A wrong chunk that has reached it stays, even if the file is
  then repaired, or if the wrong bit was only in the page cache.

So no unverified chunk may leave the agent, and a resent chunk needs a check of its own.

## Where to check

CPU time for 256 KiB chunks, each copied from a 64 MiB buffer first, on one core of an AMD EPYC under JDK 25. Three runs of 1 GiB after
two warm-up runs, on a busy machine:

| Work for each chunk | ms per GB | Beyond the copy, at 80 MB/s |
|---|---|---|
| Copy alone | 195, 127, 110 | |
| CRC32C | 247, 153, 149 | 0.3% of a core |
| XXH3 | 467, 377, 352 | 2% |
| SHA-256 | 1,098, 989, 981 | 7% |
| LZ4 and the frame's CRC32C, on random bytes, as before | 302, 258, 245 | 1% |

A wrong guess was that the peak's 80 MB/s of objects would pay for the check. Objects of 20 KB are inline records, which the log's
checksums already cover. Only uploads are blobs, so the bursts pay: 167 MB/s, on the thread that also places markers.

| Option | Result |
|---|---|
| The agent hashes with SHA-256 while it ships, and withholds the manifest | Not built. 15% of the source thread in a burst, and the wrong chunk is already on the standbys when the hash fails |
| The agent hashes the whole blob first | Correct, but reads twice, ships nothing during the upload, and delays the cut by 0.9 s for each GB. Kept for blobs without block checksums |
| The standbys hash before they complete a delta | Not built. Three times the CPU, a second read on the saving path, and still no way to replace a chunk. The scrub does it instead, off that path |
| The manifest lists a digest of the frames' checksums | Not built. It changes a stored positional record, and also only detects |
| The service stores a CRC32C after each block | **Chosen.** Any chunk is verified by itself, during the upload too, with no state in the agent. It costs the service and the agent 0.3% of a core each at 80 MB/s, and no further file or fsync |

The checksum includes the blob id and the block index, so a misplaced block or a swapped file fails. For a blob of format 1, and for any
connector that has only a hash of the whole object, `BlobReader` makes a SHA-256 pass in steps of 1 MiB, keeps a CRC32C of each chunk, and
checks each later read against that.

## What happens next

A cut without the object would have a ledger row without its receipt, so none is saved. The session sets the blob aside and ships on.
The delta stays incomplete on the standbys, the newest saved cut is the last good one, and rule 14 keeps it. Stopping at the blob was
rejected: a seeding would find one damaged object for each attempt, and an agent that reports an old sending epoch takes the link's
priority from all others.

| The operator | The agent |
|---|---|
| Repairs the file | Reads it again within about a second, and the delta completes. No gap |
| Overwrites or deletes the object | Starts a generation, because the cuts between the put and its replacement can never be complete |

The first version queued each new attempt last. After a move, the previous group's window is closed to later epochs, so the attempt never
ran; 5 of 30,000 seeds found that.

To notice the replacement, the first design scanned the log for a later mutation of the key. That fails in a long seeding, whose log is
trimmed before the damaged blob is reached, and it reseeds too early: a snapshot is the *flushed* state, up to 10 s old, and would
contain the object again. The agent therefore asks the flushed state itself, once a second, whether the key still has that blob.

A state from before the put also lacks the blob, so the answer counts only from some log position on. At first that was the marker of
the blob's epoch, which is later than necessary. In seed 710783 the put was at position 59,409 and the delete at 63,466, the flush
reached 115,049, and the marker was at 115,755. The agent ignored the flushed delete and waited 10 s more for the next flush, with no cut
saved, which exceeded the convergence timeout. Each object now carries the position of its own commit, so the first flush after the
replacement suffices. Scanning the unflushed log for the put would also work, but reads up to 128 MiB for each check; it was not built.

Saving later cuts without a reseed would need gaps inside a generation, and a restore that tolerates absent blobs. It was not built, so
replacing one object of a large source costs a whole seeding.

A missing blob is damage unless the log is trimmed past the position from which the agent still reads. Seeds 771301 and 756909 reseeded
with the cause `BACKLOG_DROPPED` although nothing that the agent needed was trimmed. The newest delta that two standbys have can move back,
as after a disk loss, and `retainFrom` then lowered that position below the trim position. The agent therefore did not name the damaged
object. The trimmer's release of shipped blobs was a wrong guess. `retainFrom` now only raises the position, as it does for the service;
only a cursor or a snapshot lowers it.

The position also outlived its cursor. After a trim had ended a session, the next one could resume at a retained marker, and still took every
missing blob for a dropped backlog. A new cursor now replaces a trimmed position. Judging each blob by its own commit would be exact, but changes
the connector API. Without that, an older session of a move that still reads a trimmed blob reseeds with the cause `DAMAGED_DATA`.

## The log and the state store

A log block that fails its checksum is reported as a divergence, as before: the service cannot replay it either. One read had no check.
The search for a marker's position looked only at each block's epoch, so a bit flipped upward put the marker before acknowledged writes,
in a cut that was then saved. The block at which the search stops is now read whole.

A damaged table of the state store ended the agent, which restarted and began another generation each time. It is now reported in
status, and the agent waits for `reseed`.

## Backups that 1.0.0 has poisoned

The scrub and `verify` compare every stored blob with its SHA-256. Treating a mismatch as ordinary damage does not converge: a node
drops the chunks, and fetches the same ones from a peer that has not checked them yet. The node instead records the delta as corrupt in its
checkpoint, stops counting the cuts that need it, and does not serve it for repair. From there it is a [lost cut](lost-cuts.md).
