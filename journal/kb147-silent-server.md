# KB147. The outage timeout was late for a paused server

**Found by** an independent test of the client library.

**How it showed.** With a timeout of 2 s, a write to a stopped process failed after 66 s.

**Cause.** Only a failed connection attempt checked the timeout. Silence could be a long poll, so it was tolerated for up to 44 s, and a handshake for 22 s more.

**Fix.** A server sends heartbeats while a read waits or a request is still arriving, so silence counts towards the timeout. Lookups, connects and handshakes get only what is
left of it. A transfer whose prepare has timed out no longer waits as long again for its abort.

The first version counted a pause of the client's own process as an outage: the paused consumers of KB139 got `UNAVAILABLE`. The timeout now uses a clock without such pauses (`RunningClockTest`), and a
connection that the peer closes starts a new timeout (`ResendTest.connectionThatThePeerClosesGetsAWholeOutageTimeout`).

**Tests.** `OutageTimeoutTest`; `BlockedRequestsTest.writeToAServerWhoseDiskHangsFailsAfterTheOutageTimeout` and `longPollOutlastsTheOutageTimeout`.

**Cost.** A commit that takes longer than the outage timeout now has an unknown outcome. A silent server gets at least 1 s, and the failure can be 0.5 s late. A server
whose disk hangs is not silent while it answers the same client's reads.
