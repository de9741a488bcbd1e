# KB175. New standbys called a saved write lost

**Found by** an independent test of the operator's tools.

**How it showed.** After a promoted backup had moved to empty standbys, `wait` said `lost` for a confirmed token of the old timeline, and
`stranded` listed its write.

**Cause.** The coordinators give new standbys the whole topology. `SavedHistory.startsAfter` took a timeline in it for one that these
standbys had backed up without saving a cut.

**Fix.** Standbys judge a timeline only if they saved a cut of it or of an earlier one. Otherwise they refer the caller to that timeline's
standbys.

**Tests.** `ReplacedStandbysTest.emptyStandbysDoNotCallAPromotedWriteLost` failed without the fix. The case passes.

**Cost.** None.
