# KB1604: a backlog of markers exhausted the coordinators' heap

**Found by** an independent tester of 8636c883.

**Symptom.** With `max_partitions = 4096` and minutes of unsaved cuts, all three coordinators exited with `OutOfMemoryError`.

**Cause.** The 8 MiB bound counted only the positions' bytes. An empty position has none, but took 36 bytes of heap.

**Fix.** `ClosedMarker` shares one object among its empty positions, also when a snapshot is decoded, and `estimateBytes` counts each reference and object.
Counting alone would have left 55 markers at 4,096 streams; sharing leaves about 500.

**Test.** `ClosedCutsTest`.

**Cost.** The coordinators keep fewer unshipped markers: by calculation about half as many with 128 partitions. An agent that starts with an empty directory after a longer outage of the link seeds again.

**Measured.** The reproduction ran its 750 s of backlog without an exit. After ten minutes, a histogram of one coordinator showed about 30 MB of live objects, in a heap of 256 MB.
