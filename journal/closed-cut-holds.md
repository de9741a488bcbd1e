# Holding the last closed cut, and acknowledging a break

2027-01-08.

After a break and a reseed, the last unflagged cut expired like any other, and every later cut stayed flagged for ever.
`OperatorSlipScenarioTest` showed no hold in all four of its cases.

## Who places the hold

A hold by `reseed` misses a break that nobody reseeds, and any other client of the coordinators. The catalog's leader sees
each break in its topology, so it holds the cut, once: `handledBreakEpochs` makes a release final.

I first assumed that this was enough, because no cut is saved during a break and the newest cut never expires. But
`lastClosedEpoch` is the watermark that the agent knew at its last manifest, usually two epochs below the newest cut. A host that
stays down for longer than the retention lets the floor reach the newest cut before anybody knows of a break. A mutant without the
provisional hold fails on the second seed.

| Option | Result |
|---|---|
| Stop the floor at the oldest cut that a report could name | Not built. It needs no further copy, but full standbys can delete unsaved deltas only once the floor is at the newest cut |
| Count the retention back from the newest cut | Not built, for the same reason. It also fails when a source lags by more than the retention |
| Derive a closed cut from the age evidence | Not built. The announcement samples are a 256th of the retention apart, and the cut could still be flagged |
| Hold that cut provisionally when the floor passes it | Chosen |

Each node computes the least `savedEpoch` in its sources' newest manifests, and sends it in `PeerState` or `GroupProgress`.
The second highest of each group counts.
A new leader that has no such value holds the preceding floor, which needed no hold and is therefore closed.

The price is one more copy of the live data during an outage that outlasts the retention. Standbys that were sized without it can
stay full until an operator releases the hold, which status names. I preferred that to losing the only closed cut silently.

At first the leader used its own manifests for its own group, on the assumption that it forwards each to a peer. Full peers store none, and
the agent asks any two nodes. With two full peers and the leader then cut off, every unflagged cut expired
(`manifestOnOneStandbyDoesNotAdvanceTheHold`). Its own group now needs two nodes as well.

Many hosts can be rolled back together, each with its own last closed cut. A break whose cut is already flagged by another that was
not yet reseeded gets no hold of its own.

## Reports after a move

The bound above comes from the source's current group, so the report must too. In seed 1190112 an old disk had the topology from
before a move. The former group elected its agent, whose report named cut 40 from that group's manifests. The current group's named
cut 58, and cut 40 had expired (`diskFromBeforeAMoveNamesACutOfTheNewGroup`).

| Option | Result |
|---|---|
| Use the markers of every connected group | Not built. The old topology and configuration may not name the current group |
| Wait for the newest topology that the standbys know | Not built. No cut needs the former group to have it |
| The report names its assignment, and the coordinators ignore it after a move | Chosen. They treat an old generation alike, and the agent repeats the report with the new topology |

The agent also needs two nodes of each responsible group. Before, any two nodes sufficed, even if both were of the previous group.

## Acknowledgement

It is one epoch in `Retention`, and covers the breaks whose generation ended before that cut. In the topology it would have needed
the coordinators and a new stored format, and a break of an ended timeline could not be acknowledged. A new generation as the
acknowledgement would have cost a second snapshot. Acknowledging single breaks has no use, because any other break keeps the cuts flagged.

The newest saved cut is the wrong boundary: behind a slow link, the cuts after it still lack the operator's repair. The command
waits for a cut whose proven age is less than the time since the command started.
