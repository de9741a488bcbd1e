# KB105: full standbys never resumed

**Found by** an independent test of the standbys.

**Symptom.** With live data at a tenth of the limit, every compaction after `retention lower` failed, and no cut was saved again.

**Cause.** The reserve followed the existing bases, so it was small before the first. One job sorted all expired deltas, and its runs grew with them.

**Fix.**
- The reserve is up to 3/8 of the limit, which is the largest live data that a reseed supports. No node knows the size of a base before it has built it.
- `CompactionPlanner` builds intermediate bases that fit. Smaller steps of the floor would have kept the nodes' bases equal, but would not help a node whose
  floor is already committed.

The regression test then found four more causes, all fixed:
- Frames in flight, and a repair before a pending compaction, took the reserve.
- A floor that passed a provisional hold cost a copy of the data and freed less.
- One segment held the whole log if the limit fell later. Segments now also follow the used bytes.
- A full node never recorded its peers' last watermark, so the floor stopped one cut before the one that permits a reseed.

**Tests.** `DiskCapacityScenarioTest.resumesAfterOverwritesHaveFilledTheDisks`, `compactsThroughIntermediateBases` and
`keepsItsCutsWhileNoBaseFitsAndResumesWithMoreSpace`; each failed before the fix. The checker now accepts a reseed for full standbys from 5/8 of a disk, not 3/4.

**Rerun.** The case passes, also with many keys, with a file system as the limit, and with both.

**Cost.** A node is full at 62.5% to 75% of its limit, or earlier if one base exceeds a third of it. It was 75% to almost 100%. The filling alert moved from 65% to 55%.
Each intermediate step rewrites all bases.

**What remains.** A base must fit beside its predecessor. If another program or a lowered limit leaves less, the node keeps its cuts and waits for space.
A backlog that exceeds the disk can still end in a reseed with a gap, because the log is freed only from its start (KB60).

**An independent test of the fix** found [KB207](kb207-reserve-keeps-standby-full.md), and read the changed tests.
- `isFullAfterExpiry` is less strict: it accepts a gap between 5/8 and 3/4 of a disk. That is the fix's cost: a backlog of that size had no gap before.
  It still requires two full disks with only the newest cut left. Neither H8 nor A25 names the level at which a node is full, and a node filled to 3/4 could not
  compact the live data that A25 covers. A node whose base exceeds a third of the limit can request a reseed below 5/8, which the checker would reject.
- The alert's test still has one value five points to each side of the threshold.
