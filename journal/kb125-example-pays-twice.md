# KB125: the example paid twice after a restart

2027-01-08. Found by an independent test of the clients.

**Symptom.** A request that was repeated after a restart of the payout service made a second transfer.

**Cause.** The simulated bank kept its idempotency keys in that process.

**Fix.** It creates a file for each key, in the user's home directory. A row in the cluster would not be atomic with the transfer, and a failover could lose it.

**Test.** `PaymentsExampleTest.newPayoutProcessRepeatsNoTransfer` saw two transfers without the fix. The reproduction and its control pass unchanged.

**Cost.** One empty file and one fsync for each payment.

**An independent test of the fix** sent one payment 16 times at once, and saw one transfer. It found [KB204](kb204-example-reused-id.md). `scripts/test-archive` only moves the bank's directory, and is as strict as before.
