# KB1158: a transfer above the limit commits

**Found by** an independent tester of 8636c883.

**Symptom.** 560,000 rows on two shards of one server, which count for 139 MiB, committed instead of failing with `INVALID_REQUEST`.

**Cause.** `TransactionTable.addPrepare` compared only the earlier prepares with the 128 MiB.

**Fix.** It includes the new prepare.

**Test.** `OversizedTransferTest`.
