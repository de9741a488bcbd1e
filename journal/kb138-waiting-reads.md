# KB138. Reads waited without limit for an in-doubt transfer

**Found by** independent tests of the stand-ins and of the client library.

**How it showed.** After one database server was killed, scans exhausted another's heap and blocked their client's writes. Scans of a sealed database never ended.

**Cause.** Each waiting read had a thread and no deadline. At 16,384 the server stopped reading the connection, and so did not notice its end either.

**Fix.** A read that must wait, also a long poll, is a small entry with a timer (`ReadScheduler`). It ends at the client's outage timeout or with its connection, and
only runnable reads exert back pressure. All waiting reads share an eighth of the heap.

**Tests.** `BlockedRequestsTest.readsOfAnInDoubtRowDoNotBlockOtherWrites` and `readOfAnInDoubtRowFailsAtItsDeadline`.

**Cost.** Such reads can now fail, with `UNAVAILABLE` or `OVERLOADED`. A sealed shard with an unfinished transfer still cannot be scanned.
