# Damage is not a torn tail

## Problem

`RecordLog` truncated its last segment at the first invalid entry. On real processes, one flipped bit took a standby's watermark
from 269 to 147 while the only peer that knew better was lost, and a promotion dropped a confirmed write. The Raft logs, the marker
journal and the stand-ins' commit log had the same recovery. The simulator flipped bits only before a store's checkpoint, with a
comment that later damage "is a torn tail".

An ordinary power loss must still recover unaided, and a commit must not get a second fsync.

## Options

| Option | Verdict |
|---|---|
| A valid entry after the invalid one proves damage | Wrong: a power loss can keep a later sector of the same batch. It also says nothing about the last entry |
| Every unclean tail makes the disk old | A node that lost power would wait for a dead peer, and a stand-in has no peer |
| Mark the first entry of each batch | A mark that old readers accept must be in the fingerprint, which would then depend on batching. It shows no truncation. [Built later](#wider-damage-after-a-power-loss) |
| The synced position in the segment's header | The next fsync makes it durable, so only the last batch is in doubt. But it needs a new segment format, and gives each fsync a second device write, in series with a standby's direct one |
| etcd's rule: a torn entry has a sector of zeros | A reused segment has stale bytes instead. Built later for the other logs |
| **The synced position in a file of its own, not synced** | Exact after a kill, for any damage, truncation or deleted segment. After a power loss it is a lower bound |
| **Beyond that position, search for one flipped bit** | Covers the last entries after a power loss, and the logs of 1.0.0 |

At first only the last two were built. Neither changes the segment format.

| Append and sync of 1,000 bytes, three alternating runs, load average 50 | Before | After |
|---|---|---|
| tmpfs, p50 in µs | 2.0, 1.9, 1.9 | 3.1, 3.0, 2.9 |
| The shared disk, p50 in µs | 409, 498, 412 | 387, 515, 407 |
| The shared disk, p99 in µs | 1,353, 2,173, 2,151 | 2,179, 2,233, 1,794 |

## One bit

An entry that is one bit from its fingerprint and checksum was written completely. Two cases need care:

- A tear can remove a single byte at the start of the length or the end of the trailer. That is often one bit, and calling it damage
  would stop a stand-in after a plain power loss. The rest of the entry proves its content, so recovery rewrites the field,
  which is right for either cause.
- A bit of the body is located by a 32-bit CRC. One in 4,000 bodies of 128 KiB with wider errors would match a wrong bit, so the body
  is reported and never corrected. A torn entry has the same chance to be reported as damage.
  Any sector of zeros first ruled the verdict out, which hid every flipped bit of an entry that has one. Now only a bit inside such a sector counts as torn.

## Wider damage after a power loss

After a power loss, `synced` lags by up to 128 commits on a standby, and by about 30 s elsewhere. Two flipped bits in that range passed for
a torn tail. In `FileDamageScenarioTest` the standby then confirmed a lower watermark with a stale peer, and with 100 bits P1 failed. The
scenario had to delete `synced` to show it: the simulated power loss had kept that file's last write.

| Option | Verdict |
|---|---|
| An invalid tail always waits for both peers | Violates rule 11 after any torn write, and misses a tail of zeros |
| Announce a watermark only after a second sync | Exact for the watermark, but adds an fsync to every cut's latency. Not built |
| Sync `synced` in the background after each watermark | Ten more flushes a second on the device whose fsync is the largest part of the loss window. It narrows the range without closing it. Not built |
| A second checksum function for the first entry of a batch | An agent of 1.0.0 could not read an upgraded stand-in's log |
| **A tag in the top 16 bits of each fingerprint** | A hash of the position, and a bit for "all earlier entries were synced". A valid entry with that bit proves damage before it, of any width |
| **Ask whether a tear can leave these bytes** | A tear leaves old bytes, which are zeros unless segments are reused. It covers the last batch of standbys, Raft members and marker journals |

The earlier objection, that fingerprints would depend on batching, was a wrong guess: every reader takes a fingerprint from the log, and none
computes it for comparison. The chain keeps 48 bits, and markers use only 32. An entry of 1.0.0 looks like a batch's first with a chance of 2^-16,
which matters only if it follows a torn write.

Every entry has the tag, because the leading bytes of a length are zero. An entry that starts up to three bytes before a sector's end, one
in 170, would otherwise always look torn. Correction no longer counts bits either: recovery tries every length against the stored fingerprint.

The simulated disk had torn the length, the body and the trailer of a direct append independently, which left zeros inside a sector
whose end was written. No device gets those writes apart, so it now tears them as one. Sectors are still lost in any order.

| Three alternating runs on tmpfs, load average 27 | Before | After |
|---|---|---|
| Append and sync of 1,000 bytes, p50 in µs | 2.7, 3.1, 3.2 | 2.8, 3.0, 2.4 |
| Opening a log with a torn tail before 60 MiB of stale bytes, ms | 104, 114, 111 | 503, 572, 457 |

A log that ends with its end mark or with padding is not searched.

### What remains

Beyond the durable `synced` position, these still pass for a torn write:

1. Zeros or truncation from some byte to the end of the log.
2. Zeroed sectors in the last batch.
3. A wrong length together with a wrong body in the last batch, if the length then leads past the written bytes.
4. In a stand-in's last batch, several damaged bits of a body.

Take execution A, in which the batch is synced and acknowledged, power fails, and then its bytes are zeroed. In execution B, power fails during
that fsync, and those sectors are never written. Any unsynced evidence can be absent in both. With the same peer dead and the same stale peer
running, the node has the same disk and receives the same messages. Rule 11 requires that it recovers in B, so it also does in A. Only a second
durable write before the acknowledgement separates them. Case 3 equals the torn write of a longer entry, and in case 4 the previous content of
a reused segment is unknown. The result is an old disk, which rules 11 and 12 expose if a reachable node has seen the newer state.

## The injector's unfinished segment

Seeds 807702 and 851357 flipped a bit beyond the end of a file of 16 and of 0 bytes. Neither was a segment: a failed fsync or a crash had interrupted
the creation of one, and left `NNN.log.tmp`. The node later continued the previous segment past that position, because a restarted standby
has larger segments until its first poll. `LogImage` took the greatest name up to the frame's position, and so found the temporary file. The
product never reads such a file, but never deleted it either. Now it does when it opens the log, and the injector considers only segments.

## What each owner does

| Owner | After damage |
|---|---|
| Standby | Skips to the next valid entry, so that it keeps a later watermark. A delta that lost a frame is incomplete. The disk counts as old |
| Raft member | Keeps what precedes the damage, which is a state that the disk once had, and counts as old |
| Stand-in | Refuses to start until an operator names the position to discard from. Serving would answer "not found" for acknowledged writes |
| `stranded` | Calls its list incomplete. Its test had asserted "complete" for a log that was truncated after its sync |

## Small files

A stand-in's small files have no other copy, and a flipped byte in one stopped production. A second copy would not help the files that
1.0.0 wrote, so the CRC corrects one byte of a file of up to 4 KiB. Wider damage passes for that with a chance of 255 n in 2^32 for n bytes.
Checkpoints are not corrected, because peers can supply them without that risk.

Correcting `identity` and `group` keeps their purpose: a directory of another node is still refused.

A deleted `identity` still stopped its node. A stand-in without `admission` served nothing until its agent ran, and without `history` it was `diverged`.

| Option | Verdict |
|---|---|
| Write `identity` from the configuration if the directory has the role's files | Whoever deletes the file to get past "belongs to cluster X" would spread that cluster's watermark |
| Derive the admission from the log | Records prove that the disk is not empty, which is now used. They do not name an idle stream, or the epoch that added it |
| **A copy of each of the three files** (`MirroredFile`) | Exact. The first start after an upgrade writes the copies |

The copy of `history` is written only at a start, because each trim would cost two more syncs on production's disk. The state's checkpoint
then replaces the lost trim position, which can drop a backlog but is no break. If both files are lost, going on could give a wrong answer,
so the earlier behaviour remains.

An agent without its `subscription` can get an older topology from a coordinator that lags. So it uses none before a record that follows its
markers. `EpochFeedTest` covers that.

Wrong guess: that a store's checkpoint was missing if it equalled the empty one. A new store writes exactly that, so every standby that
restarted before its second checkpoint waited for both peers. `StandbyFaultScenarioTest` caught it.

## The last standby

Rule 11 kept a restarted standby from answering until it had compared with a peer, so the last one could not restore. But any watermark
on its disk names cuts that were saved; only "newest" is in doubt. If no other catalog node is reachable, `restore` and `cuts` now use that
watermark and say that newer cuts may exist. Status, `wait`, `follow` and `promote` do not. Opening the gate after a timeout was rejected:
two old disks could then confirm a watermark together.

## Expiry can delete a damaged frame

Seed 771750 failed P1 because of the checker. The only frame of a delta was damaged on one standby, while the peer with the other copy was down
and the third was stale. The scrub made the delta incomplete. Bases then replaced every intact delta, so expiry deleted the segment. No readable
data was lost: the intact frames of an incomplete delta keep their segments. The checker counts a damaged frame as a copy, because it is the one
tolerated fault, but it took the deletion for a second loss. Now the cuts that only this deletion removes count like those of a lost disk, until
they are repaired. Deleting an intact frame or a base that a cut needs fails as before. Damage to an entry that is no frame has no such rule.
