# KB207: the compaction reserve kept standbys full

**Found by** an independent test of the fix for [KB105](kb105-full-standbys-never-resume.md), which caused it.

**Symptom.** Live objects took 46% of the limit. A client uploaded 9% more, and then shrank the live data to 4%. All three standbys stayed `full` at 55%, and saved
no cut for the 50 s of the test, in two of two runs. dffd5f36 resumed, and so did a control with 30%.

**Cause.** The reserve grew beyond a quarter of the limit even where it could free nothing. Either the next base did not fit into it, or it left less than the
eighth of unsaved data that a reseed requires. The cuts that shrink the base never arrived.

**Fix.** In those two states, the reserve is a quarter of the limit (`DiskBudget.wouldStayFull`). It returns once more space lets compaction continue.

**Tests.** `DiskCapacityScenarioTest.resumesAfterALargeCutBesideALargeBase` and `resumesAfterLiveDataThatNoBaseHoldsHasShrunk`. Without the fix, both time out before cuts resume.

**Rerun.** The case passed three times of three. The cases of KB104, KB105 and KB107 pass.

**Cost.** A node that cannot compact fills to 75%, and can then need more added space. No format or protocol change.

**What remains.** If the live data has not shrunk by then, the node waits for space, as KB105 describes.
