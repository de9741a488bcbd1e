# KB189: a hold vanished after `recover`

**Found by** reading the fix of [KB3](kb3-catalog-log-rollback.md), and shown in the simulator only.

**Cause.** Retentions were ordered, not merged. If a remaining disk really was old, the absent standby returned with a higher version, which replaced the holds placed since.

**Fix.** The retention counts the recoveries, which each raise the Raft term by a fixed margin. If the newer of two retentions has the lower count, the result has the holds,
leases, acknowledgements and breaks of both.

**Test.** `AbsentStandbyScenarioTest.returningStandbyKeepsAHoldThatWasPlacedInItsAbsence`.

**Cost.** A hold that only one side has released returns, and must be released again.
