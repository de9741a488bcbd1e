# KB250: pending waits of low epochs starved all others

**Found by** an independent test of the clients, on real processes.

**Symptom.** While 80 scopes waited for tokens of an unknown source, the waits of other scopes timed out on a healthy backup.

**Cause.** `StandbyPoller` gave each free request to the lowest queued epoch, and those tokens never get a verdict.

**Fix.** The further requests of [KB242](kb242-pending-waits-delay-others.md) take all epochs. The queue is also served in order of arrival, so that enough pending tokens cannot fill those too.

**Test.** `StandbyPollerTest.laterWaitsOfLowerEpochsDoNotOvertakeAToken`, which fails with only the fix of KB242. In the reproduction, five waits now took 91 to 259 ms.

**Cost.** None.
