# KB204: the example reported a payout that it had not made

2027-01-08. Found by an independent test of the fix of [KB125](kb125-example-pays-twice.md).

**Symptom.** A reverted disk lost both rows of a payment of 555 cents. After `acknowledge`, its id with 556 cents got 200 and no transfer.

**Cause.** Only the ledger compared the payments of an id. The simulated bank ignored any repeated key.

**Fix.** The bank keeps the merchant and the amount with the key, and the payout service answers 409 if they differ.

**Test.** `PaymentsExampleTest.refusesAPaidIdForAnotherAmountAfterItsRowsAreLost` got 200 without the fix.

**Cost.** A key is a symbolic link instead of an empty file. The refused payment's rows and message stay, for the reconciliation.
