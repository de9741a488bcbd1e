# Returning production to an earlier cut

**Problem.** After a bad deploy the newest cut is the wrong one, and `promote` could take no other.

| Option | Result |
|---|---|
| Truncate the final watermark, as `--accept-loss-after` does | The later cuts vanish, against P3, although they have the only copy of good writes after the deploy. Returning standbys would refuse to rejoin |
| **Keep the watermark, and record which cut the timeline continues** | Chosen. A new timeline is seeded anyway, so the standbys need not know its parent |

Three things did assume that a timeline continues the final cut.

- **Waits.** A dropped write is in a saved cut, so a wait would confirm it, and release a payout. Such a token is now `LOST`. Checking its proofs against the earlier cut would be exact, but an absent proof raises an alert, so the token's epoch decides. Each promotion has all earlier rewinds, because readers receive only the newest.
- **Flags.** The coordinators skip an inherited break that the topology has. If it was acknowledged after the chosen cut, the new timeline would be unflagged without the repair. A rewind gives the break another detail, so it is always added.
  The converse is conservative: an unacknowledged break after the chosen cut flags the new timeline too.
- **`--accept-timeline-loss`** would have undone a rewind silently. It now needs `--cut`.

Four more were found later.

- A reader can give a node a watermark without the promotion's record. A wait is now pending until a report has that record. Sending the record with the watermark would have kept the invariant on the nodes, but needs a new field in every read.
- The chosen cut is below the watermark, so it could expire between the fence and the activation. A lease of the command lapses when that is killed, so the catalog keeps the cut from the commit until the new timeline has one.
- `stranded` inferred from the final cut that the promotion had a decision. It now scans the dropped deltas for the decisions of the transactions that it lists.
- Promoting a dropped cut undoes a rewind, but waits still answered `LOST`, and the next rewind's list omitted those writes. Both now follow only the rewinds from which production descends.

**Not built.** Rule 31's local checkpoints: a warm copy that is ahead is restored again, so the time follows the data size.
