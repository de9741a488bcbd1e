# Standbys that are full of unsaved data

## Problem

Only saved cuts expire. In five of [100,000 seeds](simulation.md#100000-seeds), the floor had reached the watermark, two standbys were
full, and no cut was ever saved again. The last reports show three ways to get there:

| Seeds | What filled the disks |
|---|---|
| 45499, 56999 | One source was reseeded 8,000 epochs after the watermark. The next cut needs all of the other sources' deltas up to there, and they exceed the limit |
| 18702, 24295 | The same on a 2 MB limit, together with the deltas of generations that were replaced before they had a saved cut |
| 8712 | Two sources were 300 and 600 epochs ahead, because the request to pause acts one round trip late |

The first guess, an epoch limit in the acknowledgement, addresses the last row only. In the others every stored delta is one that the
next cut needs.

## Options

Only the last was built; the others were rejected by reasoning.

1. **Fold unsaved deltas into a base.** Nothing crosses the link again, but the nodes must agree on a second kind of floor, and it
   destroys unsaved cuts just as deleting does, so it needs the same proof as option 4.
2. **Reseed early, and never delete.** It needs an estimate of the bytes up to the next cut. One long epoch defeats that, and each
   interrupted attempt uses up more of the reserve.
3. **Each node deletes on its own.** The nodes would repair each other's deletions. With several groups it is also unsafe: a group
   that is ahead has confirmed its unsaved cuts, and the catalog can save them at any time.
4. **Abandon the cuts through the topology, then delete** (chosen).

## Design

A node that has been full for a second, with the floor at its watermark and nothing left to compact, asks its agents to reseed. On
two such requests an agent starts a generation with the cause `STANDBYS_FULL`. A node with that topology claims and saves no earlier cut.

A catalog node without it can still save one. So `Watermark.finalBelowEpoch` is set only by a catalog node whose two peers have both
reported that topology, together with their watermarks. It then spreads like any watermark, and lets each node delete the unsaved
deltas and bases of the generations that end before it. The same deletion applies to a timeline that a promotion has ended.

The price is that this last resort waits for all three catalog nodes. Two would need a decision in the catalog log, and a watermark that can go back.

For the last row, each acknowledgement grants a window of a quarter of the free space, divided among the sources.

## What I got wrong

I expected the window to make a plain catch-up always work without a gap. It does not. In a scenario with a 2 MB limit, one source ran
58 epochs ahead and took 1.0 MB. A frame of its open epoch, early in the log, then retained all that the other source sent later: 1.5 MB were
in use with 6 unexpired deltas. The reset resolves this too, with a gap. Avoiding it would take copying frames forward in the log.

The same scenario then reseeded four or five times in a row. A stand-in's snapshot is up to 10 s old, so its first delta alone, about
1.8 MB, exceeded the disk, until the service next flushed its state. "One cut" in the documented bound includes that delta.

## Is the gap allowed?

A review asked whether resuming with a reseed and a gap, and only while all three catalog nodes run, breaks rule 13 or 14. I kept the design.

- Rule 14 holds: the newest cut and the held ones stay, and only cuts that were never saved are abandoned.
- Rule 13 lets a source release what two standbys have, "whether or not other streams are behind". So the standbys may have the only copy of
  the deltas that the next cut needs. If those exceed the disk, no protocol avoids a gap. The rule names only the source's limit as a cause of
  gaps; `FullStandbyScenarioTest` is the counterexample, and the standbys' limit is a second cause.
- It is the last step. Before it, no cut was saved for a whole `retention_s`, and added space resumes without a gap.
- Waiting for the third catalog node costs time and no answer. That node can have saved a cut from earlier claims, and would spread it.

Scenarios now cover the last two points. One gap is avoidable in principle: in a plain catch-up, when the late sources' backlog for the
epochs that the others have already shipped exceeds three quarters of the limit less what those take. Deleting segments from the middle of
the log would avoid it. That adds a second way to delete data to the store, to save restore points of an outage longer than the retention, and was not built.

## A request from an outdated poll

In seed 609355, a full group got space at 8,274 ms and learned of a source's move to it at 8,340 ms. Its limit still came from the previous
poll, so it had that source reseeded, although it was never full while it stored it. The checker was right, and the new `isFull` was not the
cause. A node now requests a reseed only of a generation that it already stored when the last poll started, which covers moved, added and
just reseeded sources, and delays a needed request by one poll. On the same schedule the source keeps its generation.

## A request for an earlier generation

In seed 1122418, a full group requested a reseed of generation 27, and a restarted agent opened a snapshot for it. The coordinators then
committed a delayed request of the agent's previous process as generation 50. The agent reused its snapshot to replace that generation, and
kept the cause `STANDBYS_FULL`, although the group had space by then. That cause abandons unsaved cuts, so the checker was right.

A snapshot now records the generation that it was opened to replace, and replaces any later one with the cause `SEEDING_INTERRUPTED`.
Standbys that are still full repeat their request, which costs one more generation. Closing the snapshot would have the same result, and open a second one
in every case. Letting the checker accept the cause would keep a gap that nobody has requested.
