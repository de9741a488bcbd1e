# Waiting for the writes of external services

## Problem

Each connector could compare a dependency with a marker, and calling that for the newest cut looked sufficient. It gives four wrong answers, all found by reasoning before any code was written:

1. A service returns to position 90 after the cut has reached 100. A new write at 95 is confirmed by the old cut.
2. After the reseed and `acknowledge`, the log passes 95 again, and confirms the old, lost write. A payout's retry loop does exactly this.
3. Kafka's retention removes a record unread. The reseed's cut ends beyond it, and lacks it.
4. An S3 version that is older than the last listing counted as present, even if it is false or lost. A recent one was never confirmed, and a put's reply has no time at all.

The stand-ins avoid these with a fingerprint in each proof. Kafka and S3 return nothing of the kind.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Case 1 | Accept it; require a cut that was proposed after the wait began | The second, by the proven age, so without a wall clock. Each proposal verifies the previous marker |
| A stale backup, where no cut follows a poll of 2 s | Remember each token's first request; use the token's time | The time, with a margin of 5 s. It can confirm, but never refuses, because a slow application clock would then refuse good tokens |
| Case 2 | Refuse positions up to the old history's end; refuse all tokens after a break; a time in the token | A time. The old end is unknown, because production may have acknowledged writes that no agent saw |
| Where the time is | In every stored token; in the text for a wait | The text. Stored tokens need none, and keep their size |
| Which time | The context's oldest observation; the export | Both. The export alone was a wrong guess: a retry loop that exports again got a time after the loss. The oldest observation decides case 2, and the export a stale backup |
| Case 4 | Recent version ids in each position; a scan of the deltas; wait for the next listing; journal the versions | Journal them. Positions pass through Raft, deltas have no version ids, and a listing cannot tell a lost version from none. The journal entry makes the closure fetch the version or flag the cut |
| An alert for a refused wait, as the stand-ins raise | | None: the token has no MAC, so anyone could flag cuts |

The standbys need no new message. The waiter reads the newest cut's manifests once for all its callers.

## A Kafka record that no marker has reached (KB361)

Its loss leaves no trace in the log, and a producer learns no leader epoch.

| Option | Verdict |
|---|---|
| The record's timestamp as a fingerprint | The waiter would have to find the delta and decode Kafka's batches. Applications also set timestamps |
| Journal a fingerprint at the export | The journal entry can be lost in the same way |
| Doubt every change of leader | Each ordinary failover would refuse the waits of 10 s |
| **Doubt a change that is not one election of another broker** | Chosen. Without unclean elections, a log shrinks only after an epoch without a leader. The marker keeps the offset and time, and a wait for an earlier token is `UNPROVEN` |

A stored token has no time, so a write that depends on such an offset cannot be flagged. It counts as untracked in the closure that finds the change, and for 5 s. Counting it for ever would count every write.

A group's commit of a lower offset was confirmed by its earlier, higher one. That ended with [KB362](kafka-cuts.md#group-offsets-and-settings): a confirming cut is proposed after the commit, and now has it.
After a rewind, the waiter reads the rewind's cut instead of the newest.

## The second age in status

`cuts show` prints the cut as of which a bucket's listing is complete. To give it an age, a reader takes that cut's epoch record, and adds the standbys' clock difference between it and the watermark's record to the proven age.
So no wall clock is involved. It reads the two manifests in the background, at most once a second, because an unreachable group must not delay a status, and an older origin is still a bound.
