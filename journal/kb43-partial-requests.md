# KB43. Partial requests had no total bound

**Found by** a review of the queues.

**How it showed.** 100 connections that sent only the length of a 4 MiB request exhausted a heap of 128 MB.

**Cause.** The body was allocated when its length arrived, even for a handshake.

**Fix.** A request over 32 KiB first reserves its memory from an eighth of the heap, in order of arrival, and keeps it until the commit queue has room. While others
wait, a sender that delivers under 16 KiB in 2 s is disconnected. A handshake has at most 1 KiB, connections beyond 256 get smaller buffers, and a group commit ends at 16 MiB.

**Test.** `PartialRequestsTest`, which now also requires that a large write gets past the stalled ones.

**Cost.** With 26 or more of the largest requests in transit, further large ones wait.

**The catalog log** holds 1,024 commands between snapshots. Of the operators' requests, only a promotion can be large, and a repeated one is now logged as a read
(`CatalogLogSizeTest`).

**Still open.** The standby's worst case, which has no reproduction. The stand-in's slow growth was not measured again.
