# Reproducing the source, client and small-file faults

2027-01-08. A model that wrote none of the fixes ran each fault again on real processes, from the user docs.

## Method

Each scenario had a new `local up` cluster with three sources. A client wrote about 50 pairs a second, a row and then a message in one
scope. It waited for every third pair, and recorded each result. The last unflagged cut and the end of each restorable range were then restored
and dumped. A violation is a confirmed pair that its cut lacks, or an unflagged cut that has a message without its row or lacks a confirmed pair.

A reboot was a kill and the deletion of the control block, so the boot id never changed. Clones had the original's host name and another port.
The builds were those from 414ba89 to 31c2858a, and most scenarios ran once. The scripts were throwaway.

Three scenarios also ran on 1.0.0, to show that they cause the fault:

| Scenario on 1.0.0 | Result |
|---|---|
| Snapshot with memory | `wait` confirmed the lost row. Unflagged cuts had 154 messages without rows |
| Reboot without the agent's directory | Three of three cuts had the message without its row |
| Forged epoch | No further cut |

## Results

| Scenario | Variations | Result |
|---|---|---|
| Another `control_directory` | Back again; only in the stand-in's file; `promote --planned` | The spare follows an edit. With differing files no cut is saved, and the switchover cancels itself |
| A clone | Started together, or first; an older image, idle, writing or first; `acknowledge` while it writes | One copy is refused, and cuts go on. Its tokens are refused, and the cuts after its writes are flagged. A clone that starts 7 s early wins, and status's remedy returns the backup to the original |
| A second agent | The first is killed and returns | Refused, with no reseeding |
| Snapshot with memory | A further restart; `reseed`; `acknowledge` | `diverged`. The lost token stays refused |
| Rollback of 10 s with two coordinators down | With and without memory | The same |
| Reboot without the agent's directory | The agent starts on the empty mount point, and later gets its directory back | All restored cuts are closed. Tokens in the gaps are `UNPROVEN` |
| Damage in the only current standby's log | One bit; 512 zero bytes; 12,000 random bytes; one bit of the catalog's log | The watermark stays. The wide damage lists cuts as lost, and names the newest intact one. `promote` refuses until the third standby returns, and then has the payout |
| Two agents swap `source` | `reseed`; both remedies of status | Refused, and no record reaches another stream. `topology apply` without emptying the directories causes a needless break |
| Tokens after a failover | Lost, saved and empty; the standbys restart | The import throws. The waits give `LOST`, saved and invalid |
| An empty disk | Restart; `reseed`; the disk returns | `NOT_ADMITTED` until one of those two remedies |
| A forged epoch | 3,000 ahead, 10^9, 2^62, 2^63 − 1; after a reboot; upgrade of a stopped 1.0.0 cluster | Refused. The stopped cluster resumes by itself |
| Small files of all four roles | One byte, random bytes, truncation | Backup nodes rebuild them. For stand-ins, see below |
| Upgrade from 1.0.0 at about 1,100 writes a second | The documented order; two stand-ins first | No failed pair, no gap, and equal digests for two old cuts in each run. A planned switchover then had every acknowledged pair |

## Fixed

**`promote` fenced a standby and could not finish.** With one standby lost and another one's log damaged, the catalog still had a quorum. The
intact node was fenced, the recovering one never confirmed, and the error advised a repetition. The check before the fence covered only the other
groups, and asked only for an answer. It now requires two recovered nodes in every group. Refusing at once on an unconfirmed watermark would have been
shorter, but covers only group 1, and fails while a restarted node is about to recover. That error, and the one for a catalog without a quorum, name `restore`.

**Four small files stopped production.** More than one damaged byte in a stand-in's `admission`, `history`, `layout` or `routing` ended its start, with
no remedy. The first two exist only for the backup. All four are now rebuilt. A lost `history` cannot prove the log, so the source is reported as
`diverged`; reseeding without a break would hide a real rollback. A second copy of each file would not help directories that 1.0.0 wrote.
By reading, a deleted `history` also made a trimmed log look complete, and is now treated alike. On a promoted directory, every pair was restored
after the loss of all four files, `reseed` and `acknowledge`.

## What remains

1. **A rollback while the agent is down is not flagged.** Status was `healthy`, and the newest cut had 158 messages without rows. `wait` refused their
   tokens. The guarantees list the case, but it is detectable: the client reconnected with a proof beyond the log's end, and told nobody.
2. **A lost `epoch-key` can refuse honest writes.** The database rebooted without that file while its agent and the queue's were down. The queue then
   refused its tokens as forged, until the database's agent returned. Such a service also accepts a forged epoch; the backup recovered from that, and
   41 honest writes failed meanwhile. The key now has [a second file](epoch-authentication.md#losing-the-keys-file).
3. **Waits of 1.0.0 clients end as `UNPROVEN`** from the restart of the backup nodes until the stand-ins and the libraries are upgraded. An
   application that waits before a payout makes none in that time. The changelog says so.
4. A stand-in that loses both `admission` and `history` serves only after `reseed`.
5. A deleted `identity` stops its backup node, whose error advises an empty directory.
6. Misleading text:
   - After a skipped epoch, status gave the restorable range of a 20 s old cluster as 27,777.8 h.
   - If only the stand-in's file has another `control_directory`, status advises restarting the service. Only the agent's log names the cause.
   - `topology apply` prints that the topology "already has every stream" when it reassigns agents.
   - A clone's break has a negative `generation` in JSON, and `restore --from` prints its warning twice.

Items 4 and 5 now need the loss of [a file and its copy](log-damage.md#small-files). The messages of item 6 are corrected, except that the restorable
span still counts a skip of up to 10,000 epochs, each of which is a saved cut.

## Not run

Real reboots and virtual machines; clones with another host name; several replica groups; the payments example itself; a follower during the
upgrade; a damaged marker journal or coordinator log together with lost peers.
