# KB76: `TightDiskScenarioTest` was eased after failures

**Found by** the project's own records. The first parameters ran again, with seeds 1 to 3.

| Case | First parameters | Result | Verdict |
|---|---|---|---|
| Outage | Random clients, 35 s, 6 MB, never `full` | 1 of 3 became full; 3 of 3 at the fixed rate | The test was wrong |
| Two full standbys | Random clients, 5.5 MB, window under 2 s | 0.5, 0.7 and 2.8 s; 5.0 to 5.9 s at the fixed rate | The test was wrong |
| Reserve | 3.4 MB, never `full` | 3 of 3 saved no further cut | An instance of KB105 |

**Why the first two were wrong.** The [documented size](protocol-details.md#compaction-and-scrubbing) is three times the live data of 1.5 MB, and the deltas: 7.1 MB with the outage's
2.6 MB, and 9 MB with twice a retention of 30 s. Below that, a standby may be full. The product then promises that cuts resume, not that they stay fresh.
The present cases are below that size too, and each fails without its fix.

**Restored.** `savesTheBacklogOfALongerOutageWithoutAGap` has both outages of 35 s at 6 MB, and requires a fresh cut 15 s after each, and no gap.

**Expected failure.** `savesFreshCutsWhenTheLiveDataTakesAlmostHalfOfTheLimit` has the reserve case at 3.4 MB. A second reader ran it with seed 2 for 215 s.
Cuts did not stop at once: 91 followed between 50 s and 185 s, while the loss window grew to over two minutes. In the last 30 s, with fast disks again, both reporting standbys
were full, and no cut followed. That matches KB105, but the cause was not traced.
