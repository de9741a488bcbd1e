# KB126: the example reported a failover as 400

2027-01-08. Found by an independent test of the clients.

**Symptom.** With only the payout service restarted after a failover, a valid payment got 400 after its rows were written.

**Cause.** Checkout could not import the reply's token of the new timeline, and the endpoint took every `IllegalArgumentException` for a bad request.

**Fix.** Only parsing the request gives 400. Checkout passes the 410 on, and a service that is behind its caller's timeline answers 503.

**Test.** `PaymentsExampleTest.servicesOnDifferentTimelinesReportNoInvalidRequest` got 400 without the fix. The reproduction and its control pass unchanged.

**Cost.** None.

**An independent test of the fix** read the change. It noted that a forged token gets 503 instead of 400, and pays nothing.
