# KB139. Paused consumers crashed the queue

**Found by** an independent test of the stand-ins.

**How it showed.** 32 paused consumers of 530 KB messages ended the server with `OutOfMemoryError`.

**Cause.** The limit counted unsent bytes. Such a reply had an array of twice its size, for which G1 took two regions of 1 MiB.

**Fix.** A queued frame counts with its array's capacity, rounded up to regions, until its last byte is copied. A connection's queued reads count too, and closing it
drops its frames at once.

**Test.** `FrameCapacityTest`.

**Cost.** Fewer large replies fit the limits, so a paused client is disconnected earlier. It reconnects and repeats its requests.
