# Cuts lacked commits whose coordinator was down (KB2762)

**Found by** an independent tester, with one replica of `__transaction_state` and a killed broker. Cuts continued at an age of 150 ms without two commits that had been acknowledged 10 s earlier, and their dependents flagged every cut.

**Cause.** Only live brokers list transactions. A proposal took an unlisted one for open, and an extension reported it as missing after 1 s. Over a skipped backlog, a cut could have half of it.

**Fix.** `PrefixSet.includeCommitted` fails unless it has proof that no coordinator has the transaction. That is a hanging one, which must not stop the cuts. The agent may not describe `__transaction_state`, so it describes 992 transactional ids
with consecutive hash codes, before and after the listing. Each must be "not found" on the same broker both times. The session remembers a proven transaction. The extension's own wait of 1 s is gone.

**Tests.** `UnlistedTransactionTest` on scripted brokers, and `TransactionCutTest.runningCoordinatorsProveThatAProducerIsUnknown` on a real one.

**Cost.** Cuts wait for that coordinator. `doctor` still cannot see that topic's replicas.
