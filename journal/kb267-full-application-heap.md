# KB267: one full heap ended the clients' I/O thread

**Found by** an independent test of the clients. An application filled its heap once and freed it. Every later request was `UNAVAILABLE`, also from new clients.

**Cause.** The `OutOfMemoryError` of a reply's allocation ended the `FrameLoop` that all clients share. A session's connecting thread had the same flaw.

**Fix.** The error closes one channel, whose requests are resent. A request whose reply was being processed fails as `UNAVAILABLE`. Both threads continue.

**Test.** `FrameChannelTest.fullHeapClosesOneChannelAndKeepsTheLoop`, which fails without the fix. The connecting thread has none.

**Cost.** None. If even the failure cannot be allocated, that one request is never completed.
