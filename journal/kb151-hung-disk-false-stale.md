# KB151. A standby's hung disk gave a false `stale`

**Found by** independent tests of standbys and of the operator tools.

**How it showed.** The age grew while cuts were saved.

**Cause.** The reader included that node's age for an older watermark.

**Fix.** It shifts each age to the newest watermark by the difference of that node's two clock readings. Dropping the node would have lost a clock.

**Test.** `ReportedStateScenarioTest.hungDiskOfOneStandbyDoesNotRaiseTheAge`.

**Cost and limits.** None known.
