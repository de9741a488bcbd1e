# KB254: `promote` ran out of memory while its output disk stalled

**Found by** an independent test of the stand-ins, with eight databases and batches of 4 MB.

**Cause.** Each source's reader prefetched 32 requests of at least two frames, whatever their size: 256 MB a source, in a heap of 2 GB.

**Fix.** All readers share a limit of 256 MiB. Above it each keeps one request pending, so none waits for another.
A request counts by its delta's mean frame size, which understates a run of large frames among many small ones.

**Test.** `RecordFrameReaderTest`.

**Cost.** Less prefetching for large frames or blobs. The effect on the speed of a restore was not measured.
