# KB236: 256 leases blocked `promote`

**Found by** a reading of the failover code, and shown in a unit test.

**Symptom.** With 256 running restores and followers, the catalog refused the lease that `promote` takes before its fence.

**Cause.** All leases shared one limit.

**Fix.** The catalog grants 16 further leases to promotions.

**Test.** `LeaseLimitTest.restoresDoNotExhaustTheLeasesOfAPromotion`.

**Cost.** None.
