# KB288: a scan returned a write without the transfer that it depended on

**Found by** reading the code, and confirmed by a test.

**Symptom.** A client read a transfer's row on one shard, and then wrote to the transfer's other shard. A concurrent scan returned that write, but not the transfer's row.
No fault is needed: with 8 writers and 4 scanners, 30 of 93,669 scanned writes lacked their row. Cuts were not affected.

**Cause.** A scan waited for the prepares at its arrival, and then read the present state, which could have later ones.

**Fix.** It then takes a snapshot, waits for the prepares in that snapshot, and adds the rows of those that commit (`RowScan`). Waiting until a shard has no prepare might never end.

**Test.** `WaitingScanTest.scanReturnsNoWriteWithoutTheTransferThatItDependsOn` fails without the fix. The same load had 0 of 83,810, and left no snapshot open although scanning clients kept disconnecting.

**Cost.** A scan can wait twice, each time for up to its timeout. Its mean latency was 31 ms instead of 28, in one run each on a loaded machine. While it waits, also for a client that
reads no replies, its snapshot keeps replaced values and deletion markers on disk. Separate pages still have separate snapshots.
