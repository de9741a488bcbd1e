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
| Mark the first entry of each batch | A mark that old readers accept must be in the fingerprint, which would then depend on batching. It shows no truncation |
| The synced position in the segment's header | The next fsync makes it durable, so only the last batch is in doubt. But it needs a new segment format, and gives each fsync a second device write, in series with a standby's direct one |
| etcd's rule: a torn entry has a sector of zeros | A reused segment has stale bytes instead |
| **The synced position in a file of its own, not synced** | Exact after a kill, for any damage, truncation or deleted segment. After a power loss it is a lower bound |
| **Beyond that position, search for one flipped bit** | Covers the last entries after a power loss, and the logs of 1.0.0 |

Only the last two were built. Neither changes the segment format.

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

**What remains.** After a power loss, wider damage or truncation beyond the last position that reached the disk looks like a torn write. That
is up to 128 commits on a standby, which syncs the file in the background, and the kernel's writeback delay of about 30 s elsewhere. Such a
disk is an old disk, which rules 11 and 12 expose if another node has seen the newer state.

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

Correcting `identity` and `group` keeps their purpose: a directory of another node is still refused. Only wider damage makes a node
write them from its configuration, unchecked.

An agent without its `subscription` can get an older topology from a coordinator that lags. So it uses none before a record that follows its
markers. That is reasoned; no seed was run without it.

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
