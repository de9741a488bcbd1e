# KB297: replacing all standbys reopens acknowledged breaks (open)

**Found by** an independent test of the operator's procedures.

**Symptom.** After the replacement, closed cuts are flagged and waits stay pending until `acknowledge` runs again. A failover to the last closed cut has the same result.

**Cause.** The new standbys receive the breaks with the topology. The acknowledgements and the final cuts of earlier timelines were only on the former standbys.

**Fix.** None was built. The coordinators would have to store acknowledgements, which is a protocol change. Dropping the old breaks instead would also drop unacknowledged flags.

**Test.** `ReplacedStandbysTest.acknowledgementSurvivesTheReplacementOfAllStandbys` is the expected failure.
