# KB243: a server that ended after each handshake kept requests pending

**Found** as a lead in an independent test of the clients, and reproduced with a scripted server.

**Symptom.** A write with an outage timeout of 200 ms was still pending after 100 connections.

**Cause.** Each closed connection restarted the timeout, in case a pause of the client had caused it.

**Fix.** Only the first one since the last reply does.

**Test.** `StandinClientTest.writeFailsIfTheServerEndsAfterEachHandshake`, which fails without the fix.

**Cost.** None.
