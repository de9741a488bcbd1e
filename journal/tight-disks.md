# Standbys with little space

2027-01-08.

## Problem

Standbys on a file system of 500 MB stayed `full` for ever with 10 MB of live data. Others were full for seconds after an outage, although
the data would have fitted. The simulator had small *limits* but never a small *disk* for long, and did not look at `full` while cuts went on.
`TightDiskScenarioTest` has four cases, and the old code failed all four.

## Four causes

| Cause | How it showed | Fix | Without that fix alone |
|---|---|---|---|
| A segment was a 64th of `disk_limit_bytes`, or 512 MB without one. Only whole segments are freed, and the active one never | A loss window of 60 s on a 4 MB disk | Each poll sizes segments from the effective limit. An oversized segment ends at the next write. A store that 1.0.0 has already filled needed [another fix](#a-store-that-100-has-filled) | Not run separately |
| The base that compaction was writing counted as data, and also raised the reserve that exists for it | `full` began with a compaction and ended with it | Bases that are being built or are replaced count against the reserve | Both timing cases fail |
| An idle standby left expired cuts in place during an outage, and the backlog then arrived at the link's speed | `full` 0.3 s after the link returned | The half-full rule and the pacer use the stored bytes plus an estimate of the backlog | The outage case fails |
| The leader judged a floor by its durable state, which still had the previous floor, and moved it again by a few cuts | Floors 219 and 222; every base was rewritten twice, for 18 s instead of 9 | No new floor until the last is durable | Not run separately |

## Wrong guesses

- I first tracked running compactions in a set. That left a gap between the end of a job and the deletion of the old base, in which both
  counted. Deriving it from `ExpiryRules` has no gap and no state.
- I sized the scenarios for 1 MB of live data, but each model source has two streams. The first limits were below the documented minimum, and
  two cases failed for that reason after the fixes. Looking into them exposed the fourth cause.

## Not built

Retention counts from a cut's announcement, so a backlog cannot expire until `retention_s` after it arrives. Counting from the cut's end
would let a backlog of any size pass through a small disk. But a cut could then vanish as soon as it is listed, which breaks the documented promise.

## A base that has grown

A new base counted as data once it was complete, and the deltas that it replaces counted until they were deleted. With 1.5 MB of new keys and
a limit of 3.5 MB, a standby was `full` in between.

| Option | Verdict |
|---|---|
| Count all expired deltas against the reserve | Not built. A standby would then fill the space that the other sources' bases still need |
| Derive the growth from the stored bases | The old base can be deleted long before the log, which waits for every source |
| **Remember each new base's input size until the deletion ends** | Chosen. A restart loses it, and can still show a brief `full` |

## Real processes

`bounded-disk.toml` with a retention of 8 s, a limit of 460 MB and the link down from 26 to 56 s, alternating with 1.0.0. Other work
kept the load average between 40 and 60 on 32 cores, so only the counts mean much.

| | Times that a standby became full | Seconds from the outage's start to a normal window |
|---|---|---|
| 1.0.0 | 16, 14, 15 | 44.2, 61.7, 45.3 |
| With the fixes | 0, 0, 3 | 34.9, 34.8, 43.9 |

## Full peers of a leader with space

The catalog's leader counted the expiry votes of other groups, but used its own for its two peers. A test of another fix left the leader
with a larger disk by accident: both peers stayed full, and no cut was saved for the remaining 15 s at a retention of 0.5 s. `PeerState` now carries
the leader's floor candidate, and a full peer requests it. A peer that is only short of space does not, so equal disks keep the leader's pace.
The price is a short stall while the smaller disks compact: a loss window of 1.2 s in the scenario.

## A store that 1.0.0 has filled

Such a store stayed `full` after the upgrade, with one segment of 429 MB for 10 MB of live data. Only an expiry trims the log, and 1.0.0 had
already expired every delta while that segment was active. No later expiry came, because a full node stores nothing. The agents waited in
`starting_generation` for space. The simulator's case missed it, because its standbys end the segment before the last expiry.

`ExpiryRules.hasUnusedLog` applied only to a log without sequences. It now applies to any log without an unexpired frame, and an expiry
that needs no frame ends the active segment. That also covers a crash between an expiry's checkpoint and its deletion. Chunks of an
incomplete upload still retain the log, because repeated trimming could keep a large upload from ever completing.

Two cases of `UnusedLogTest` failed before. In one run on real processes, three such standbys on 500 MB were `healthy` 1 s after the start,
with a gap from the reseed. After another restart they used 14 to 17 MB. `verify` and a restore of the newest cut succeeded.
