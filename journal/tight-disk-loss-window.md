# One sample of the loss window decided a test

`TightDiskScenarioTest.storesNewDataWhileCompactionUsesItsReserve` failed with a final loss window of 1.117 s. With syncs of 100 ms the window has peaks above 1 s,
also at dffd5f36, and the run now ended on one. Seeds 1 to 8, with 3,000 samples each:

| Code | Samples of 1 s or more | Peak in ms |
|---|---|---|
| dffd5f36 | 15, 72, 98, 26, 95, 121, 73, 78 | 1139, 1139, 1252, 1125, 1204, 1321, 1302, 1193 |
| With the fixes for old and full disks | 100, 26, 66, 101, 91, 157, 74, 58 | 1245, 1247, 1237, 1311, 1368, 1507, 1461, 1264 |

So the share rose from 2.4% to 2.8%, and the mean peak by 120 ms. The cause of that rise was not found.

**Replacement.** This one test requires at least 95% of its samples under 1 s, with the same limit, seed and workload. It has 96.7%. A second reader agreed that one
instant is a wrong check, and chose that share.

**A change of the system was tried, and not kept.** `RecordLog.append` starts a segment within a batch, which adds a sync. Starting it only between batches left
17, 1, 23, 5, 2, 0 and 0 such samples for seeds 1 to 7, with peaks up to 1,196 ms; the run of seed 8 was cut short. A variant for logs that bypass the cache passed the old
test. It also enlarges the segments that `MutationSorter` trims, and was not run on real full disks.

**The original assertion is back**, beside the share of 95%. A `FrameStore` now starts a segment within a batch only at twice the segment size.
The segments of `MutationSorter` are unchanged.
