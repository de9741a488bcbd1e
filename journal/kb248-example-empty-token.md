# KB248: the example paid out for an empty token

**Found** as a lead in an independent test of the example, and reproduced on real processes.

**Symptom.** The payout service transferred the money for a request whose token named no receipt and no row.

**Cause.** It required only the header. Its own message then made the token of its wait valid.

**Fix.** A service that needs a token answers an empty one with 400.

**Test.** `PaymentsExampleTest.refusesAPayoutWhoseTokenNamesNoWrite`, which fails without the fix.

**Cost.** None.
