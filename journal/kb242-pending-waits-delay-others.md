# KB242: pending waits delayed the wait for a saved token

**Found** as a lead in an independent test of the clients, and reproduced by a unit test.

**Symptom.** While the backup is stale, a token that it has was not sent to any standby for up to 2 s, so a shorter wait would time out.

**Cause.** A standby holds a request with only pending tokens for 2 s. Those used all 64 requests of `StandbyPoller`.

**Fix.** While they do, one further request every 100 ms takes the queued tokens of all epochs.

**Test.** `StandbyPollerTest`, which gets no request without the fix.

**Cost.** Up to 88 connections to a standby instead of 64.
