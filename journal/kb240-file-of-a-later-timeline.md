# KB240: `promote` with a later timeline's file advised a useless repetition

**Found by** an independent test of [KB111](kb111-timeline-backed-up-elsewhere.md).

**Symptom.** With timeline 3's file and timeline 1's standbys, the command waited for its timeout, and then advised repeating it.

**Cause.** `Promoter` checked `--from-timeline` against the standbys, but trusted the file's timeline.

**Fix.** It exits with 2 before it stops the follower, and names both timelines.

**Test.** `PromotionSafetyTest.configurationOfALaterTimelineIsRefused`.

**Cost.** None.
