# The automatic reseed of a source with evicted layers

**Problem.** [Standbys that are full of unsaved data](simulation-full-standbys.md) reseed every source of their group. A source with
[evicted layers](layer-eviction.md) can be larger than the standbys, so its snapshot never fits (KB501).

`EvictedSourceScenarioTest` has a limit of 3 MB, a retention of 1 s, an idle source, and one that grows by 200 KB/s. That one has 4.5 MB
before the fault, and 9 MB after it. Each row is one simulated run, observed for at least 20 s after the fault; the test keeps the first.

| Fault | With the reseed | Without any reseed while a stub exists |
|---|---|---|
| The archive is down for 22 s | Saving stops at cut 405 | The same |
| A killed client keeps a lease | Saving stops at cut 394 | The same |
| The idle source's agent is down for 22 s | Saving stops at cut 374 | The same |

**Wrong guess.** I expected a condition in `DiskBudget.needsReseed` to fix it. The catch-up stops before the reseed, with the floor at the
watermark and 2.3 MB in use. The probable cause, which I did not confirm, is that of KB60: the idle source is ahead, and its frames
retain the later segments of the log.

**Choice.** The reseed stays. The condition would keep the backlog, so that less added space should suffice. But it would end the automatic
recovery of every evicted source whose snapshot fits, and eviction starts at a quarter of the limit. A standby does not know the
snapshot's size. A fix needs deletion from the middle of the log, or a snapshot that is archived while it arrives.
