# KB235: a paused client kept the rows of its transfer locked

**Found by** reading the fix of [KB130](kb130-slow-transfers.md), and reproduced in a unit test.

**Symptom.** A driver with a lease and over 8 MiB of unread replies stopped. Reads of its rows waited for the whole lease, and not for 3 s.

**Cause.** The server stops reading such a connection, and a connection that was not being read counted as active.

**Fix.** It counts as active only while it has no unsent reply, or its socket has accepted bytes within 3 s.

**Test.** `BlockedRequestsTest.leaseEndsWhenItsDriverReadsNoReplies`.

**Cost.** None is known. A wrong guess makes the driver try again.
