# The states of the writer election, and the owner of a saved cut

## Problem

`WriterElection` had 685 lines and 17 mutable fields. Its state was a priority and a flag, and the same method counted votes, compared locations and collected evidence of lost writes. Agents of
external services may take over from any host, and need the first without the second. `StoreWriter` had 660 lines, and decided that a cut is saved inside the lambda that also writes frames.

## The election

| Class | Owns |
|---|---|
| `WriterVoting` | The `ElectionState`, the grace period and the release of votes. Its only input about the source is an `Eligibility` |
| `CopyPolicy` | The `Eligibility`: whether the process is outdated, relocated, unconfirmed or refused |
| `LossFindings` | Lost writes that the topology does not show yet |
| `WriterElection` | The cycle of inspection and claims |

Listing the combinations of priority and flag showed a state that had no name. A writer that loses its votes keeps its priority until the next inspection, and `mayUnseal` relies on that. It is now `LAPSED_WRITER`.

| Option | Verdict |
|---|---|
| Sealed records with their data, as in the [generation controller](explicit-states.md) | Not built. No state has data of its own: the grace period runs across states, so that a writer which turns out to be outdated does not wait again |
| Further states for the grace period and for withdrawn votes | Not built. A withdrawal outlasts changes of all the others, and nothing would behave differently during the grace period |
| An enum with its transitions, and one `transitionTo` that checks them | Chosen |

## Saving

| Class | Owns |
|---|---|
| `CutSaver` | A cut's way from stored to claimed, confirmed and saved, and the peers' and groups' reports that it needs |
| `KnownMetadata` | The timeline, watermark, topology and retention that the node has learned, and whether its disk is current |
| `StoreWriter` | The stores, their queues and the `DurableState` |

A batch of its own for the watermark would have separated them further, and was not built: it adds an fsync to each cut. `CutSaver.Round` is the part of the shared batch that runs on the disk thread.

## Evidence that behaviour is unchanged

One difference is intended: a process whose takeover becomes confirmed or unconfirmed claims at once, not up to 100 ms later. With that line as before, seeds 1 to 300 gave the same totals before and after both changes:
41,122,323 events, 25,257 cuts, 382 seeded generations and 35 diverged sources. With it, they all pass too.
