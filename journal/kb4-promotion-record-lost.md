# KB4: two disk losses erased a promotion's record

**Found by** the seeded simulation, and shown by an independent test: `promote` could then be neither repeated nor redone.

**Cause.** Only the catalog log had the record. A store recovers before its node's log, so a second disk loss could leave no member with it.

**Fix.** The newest promotion is part of the retention, which each store persists with the promoted watermark. A log that lacks it takes it from there, like the holds.

**Test.** `PromotionFaultScenarioTest.promotionCanBeRepeatedAfterTwoCatalogDisksAreLostInTurn`. The seeds now lose a second catalog disk after a fence (part of KB71).

**Cost.** A stored field that earlier releases drop. Older promotions are not recovered; no command can repeat them.

**Rerun.** The case passes in a copy that adds `--accept-timeline-loss` to `--from-timeline`, which [KB111](kb111-timeline-backed-up-elsewhere.md) requires for a timeline without a cut.
