# KB278: `latest` silently selected a cut of an earlier timeline

**Found by** independent tests of the operator's tools and of failover, on real processes.

**Symptom.** With timeline 3's file and timeline 1's standbys, `restore --cut latest` restored the final cut of timeline 1, and did not say so.

**Cause.** `CutSelection` ignored the file's timeline.

**Fix.** `latest` is refused with exit code 2 if the standbys have no cut of that timeline. The error names both remedies: the other standbys, or the epoch of the
earlier cut. The first fix only printed a warning, which a script does not see.

**Test.** `PromotionSafetyTest.latestCutOfAnEarlierTimelineIsRefused` got exit code 0 without the fix. It also restores the cut that the error names.

**Cost.** One more read of the watermark and the topology. Until a promoted timeline has saved a cut, `restore` and `cuts` need the final cut's epoch.
