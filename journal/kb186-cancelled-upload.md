# KB186: a cancelled upload kept running while its stream blocked

**Found by** an independent test of the clients, stand-ins and connectors. The server kept 64 cancelled uploads, and a later large `put` of that
client never started. `close` failed none of their futures.

**Cause.** Only a transfer's own thread noticed a cancellation, after its next read.

**Fix.** The connection closes when the future is done. `TransferPool` then starts the next transfer, and its `close` fails all futures. The blocked
thread is not interrupted, because that would close the application's channel.

**Test.** Without the fix, three tests of `BlockedRequestsTest` found a pending future, a remaining upload, and a later upload that did not start.

**Rerun.** The server has no upload, the later `put` succeeds, and `close` fails all 65 futures with `CLOSED`.

**Cost.** A cancelled transfer keeps its thread until its stream returns. At 1,024 such threads, later transfers wait.
