# KB192: promoted services diverged when they returned from a separate backup

**Found by** an independent test of the fix for [KB25](kb25-empty-promoted-directory.md).

**Symptom.** Promoted services were backed up to a separate backup, and then to the original standbys. Every source was `diverged` for lack of promoted data that it had.
On dffd5f36 the same steps end `healthy`.

**Cause.** A marker below the timeline's first epoch counted as one of an earlier timeline, but a separate backup counts its epochs from 1.

**Fix.** That comparison applies only to a directory whose identity has no timeline.

**Test.** `PromotedDirectoryTimelineTest.directoryOfThisTimelineMayHaveMarkersOfAnotherBackup` fails without the fix. The case passes on real processes.
`TimelineGuardTest.promotedDirectoryWithMarkersOfAnEarlierTimelineDiverges` now stores an identity without a timeline, as such a directory has; its assertions are unchanged.

**Cost.** Low epochs no longer expose the output of another backup's promotion to the same timeline number ([KB195](kb195-output-of-another-promotion.md)).

**Second reading.** The set-up of `TimelineGuardTest.promotedDirectoryWithMarkersOfAnEarlierTimelineDiverges` now stores no timeline, and its assertions are
unchanged. That is the directory which it is about: one with an earlier timeline in its identity is refused before it starts.
