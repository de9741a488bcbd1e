# KB179. A failover to a closed cut flagged the whole next timeline

**Found by** an independent test of the operator's tools.

**How it showed.** `promote` chose the last closed cut before a break and printed `flagged: false`, but every later cut was flagged.

**Cause.** A flag covered all later epochs, also when the promotion had dropped every cut that the break affects.

**Fix.** Readers omit a break of an ended timeline whose final cut is at most the last closed one. The first version also omitted it on new
standbys, which have no cut of that timeline; the same independent test then restored an unclosed, unflagged cut (KB197). Now the flag stays
unless the standbys saved a cut of that timeline.

**Tests.** `PromotionFaultScenarioTest.promotionOfTheLastClosedCutEndsTheFlags` failed without the fix. Both cases pass. The third case of
`CutFlagsTest` failed with the first version.

**Cost.** The needless flag remains on new standbys, and for a timeline that saved no cut.
