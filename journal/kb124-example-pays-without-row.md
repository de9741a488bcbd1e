# KB124: the example paid without its credit row

2027-01-08. Found by an independent test of the clients.

**Symptom.** A repeated payment was paid out after a lost disk, although no cut had its credit row.

**Cause.** After a conflict, checkout read only the debit row. The payout service ignored `flagged`.

**Fix.** Checkout reads both rows, so the token names both, and answers 410 if one is missing. The payout service answers 410 for a flagged cut.

**Test.** `PaymentsExampleTest.paysNothingIfTheLedgerHasOnlyOneRow` and `paysNothingWhileTheCutsAreFlagged` got 200 without the fix. The reproduction and its control pass unchanged.

**Cost.** The example pays nothing between a break and `crosscut acknowledge`.

**An independent test of the fix** reverted the database's disk and reseeded it. A new payment got 410 until `acknowledge`, and was then paid once.
