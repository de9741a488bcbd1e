# KB111: `promote --from-timeline` dropped confirmed writes

**Found by** an independent test of failover.

**Symptom.** Timeline 2 was backed up to new standbys, and its directory was lost. With the old configuration, `promote --from-timeline 2`
exited with 0 at the final cut of timeline 1, without a row that a wait had confirmed.

**Cause.** `Promoter.checkPreconditions` asked only whether the timeline had a promotion, not whether these standbys had a cut of it. The
right command was refused for the opposite reason: the new standbys have cuts of timeline 2, but no promotion.

**Fix.** The old standbys cannot know whether another backup exists. So ending a timeline of which they have no cut is refused, with or
without `--from-timeline`, unless the operator adds `--accept-timeline-loss`. The error advises naming the other standbys, which now works.

**Tests.** `PromotionSafetyTest.timelineWithoutASavedCutIsReplacedOnlyIfItsLossIsAccepted` (exit code 0 without the fix) and
`timelineIsReplacedFromItsSeparateBackup` (`no promotion has started timeline 2`). The case and its control pass.

**Cost.** Replacing a directory that was lost before its first saved cut needs one more option.

**Not covered.** If one timeline was backed up first to the old standbys and then to a whole new set, the old ones have cuts of it. To them
that equals a lost primary, and they promote their newest cut ([KB239](kb239-former-standbys-promote.md)).

**An independent test of the fix** mixed up the files and the standbys of two backups. Timeline 1's file with timeline 2's standbys is refused with
exit code 2. Timeline 3's file with the first standbys showed [KB240](kb240-file-of-a-later-timeline.md).
