# KB278: `latest` silently selected a cut of an earlier timeline

**Found by** independent tests of the operator's tools and of failover, on real processes.

**Symptom.** With timeline 3's file and timeline 1's standbys, `restore --cut latest` restored the final cut of timeline 1, and did not say so.

**Cause.** `CutSelection` ignored the file's timeline.

**Fix.** It reports on standard error that the standbys have no cut of that timeline. It does not refuse: until a promoted timeline is seeded, the final cut is the right one.

**Test.** `PromotionSafetyTest.latestCutOfAnEarlierTimelineGetsAWarning` fails without the fix.

**Cost.** One more read of the watermark and the topology. The exit code and the fields of `--json` are unchanged.
