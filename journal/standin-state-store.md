# The stand-ins' state store

**Problem.** State must not live in memory, and the disk is scarce: about 600 MB/s of buffered writes for the whole
development machine, of which the standbys take 375 and the stand-ins' logs 195. RocksDB's share has to be small, and
preferably direct.

RocksDB runs without its write-ahead log. Mutations are idempotent (an append names its offset), so recovery replays the
commit log from whichever checkpoint RocksDB last flushed, and nothing ever waits for a flush.

## Write amplification

`StandinBenchmark` at the peak, one run each, on a 32-core VM at a load average near 30. Disk bytes are the servers'
`write_bytes`, and include the log itself.

| Options | Run | Disk bytes for each log byte | Objects alone | Payment p99 |
|---|---|---|---|---|
| Leveled, compaction at 4 files, values inline, direct | 20 s | 2.9 | 3.9 | 161 ms |
| Universal at 12 files, blob files from 2 KiB, buffered | 20 s | 1.9 | 2.1 | 58 ms |
| **The same, direct** | 36 s | 2.0 | 2.0 | 49 ms |

Receipts are incompressible, so 2 (log and one flush) is their floor, and blob files reach it. The first two rows differ
in three options, which were not measured apart. Alone, direct I/O gained nothing measurable; it is on because it keeps
half of the bytes out of the page cache that the standbys compete for. These runs are short, and amplification
grows with the number of compactions.

A later experiment wrote payment-like records straight into RocksDB, in 1,000 flushes of 400 kB, waiting for compactions
after each. At the peak a server flushes about once a second. The figures are RocksDB's written bytes for each payload
byte after 60, 300 and 1,000 flushes, from one run each.

| Options | Messages | Rows | Objects |
|---|---|---|---|
| **Universal at 12 files** | 1.04, 1.47, 1.87 | 1.18, 1.61, 2.02 | 1.01, 1.01, 1.01 |
| Blob garbage collection always on | | | 1.59, 1.80, 1.59 |
| Merge at least 8 files, size ratio 20% | 1.25, 1.74, 2.30 | | |
| Compaction at 24 files | 1.01, 1.19, 1.47 | 1.12, 1.63, 2.10 | |
| Compaction at 32 files | 1.18, 1.23, 1.29 | 1.30, 1.60, 2.18 | |
| 24 files, zstd level 1 | 0.91, 1.08, 1.33 | 1.08, 1.58, 2.03 | |
| Blob files from 128 bytes | 0.80, 0.85, 0.89 | 0.79, 0.83, 0.88 | |

The guess that wider merges would write less was wrong. A higher trigger helps only the queue, only after minutes, and
raises the mean number of sorted runs that each poll seeks in from 9 to 15 or 20. Small values in blob files halve the
writes, but a full scan took 3.2 and 6.0 s instead of 0.7 and 0.9 s, and seeding, dumps and lagging consumers scan. None
was adopted.

Garbage collection is needed, or one surviving value keeps a whole blob file. It was first simply turned on, which the
table shows to cost 60 to 80% more on receipts that never change. It now runs only while a third of the blob files'
bytes is garbage.

Not built: pointing from RocksDB into the log for large values, which would reach 1.0 for objects. The log could then
not be trimmed, and a restored directory has no log.

## Sharing the disk

On separate machines, about one marker in 200 took 60 to 136 ms instead of 3, on database and queue hosts. The suspect is the
flush of a 32 MB memtable, which takes that long on their disks. Flushes and compactions are now limited to 48 MB/s in steps of 10 ms.
A fixed limit would stall a faster writer, so it quadruples for each further memtable that waits, and doubles for each six files above
the compaction trigger. That trigger rose from 12 to 24, because all servers of a run began to compact in the same second and took
two cores. Neither change was measured by itself.

## Restore

The first version restored 2.4 GB in 11.0 s and 3.4 GB in 17.2 s. The guess was memtable inserts. Stack samples showed
the threads in RocksDB's `write` but using little CPU, and its log showed gaps of 3 s between one store's flushes: the
flush pool belongs to the process, not to the database, and had one thread for seven stores. With up to eight threads,
7.5 GB took 13.6 s. Sorting and ingesting table files was not needed.

## Blobs

A blob is written under its final name, so the agent reads one path before and after the commit. An empty file in
`uploads/` marks it as uncommitted. If the mark alone decided, a power loss that undid its deletion would make recovery
delete a committed blob. Recovery therefore asks the store whether any record has referred to the blob, which also
saves an fsync on the commit thread.

## The native library

By default RocksDB extracts its 17 MB library to a new temporary file and deletes it at a normal exit, so each killed
server would leave one. It is extracted under a fixed name in the locked data directory and deleted as soon as it is
loaded.

## Range deletions and the slowdown

Each queue trim deleted `[0, startOffset)`. RocksDB splits overlapping range deletions into fragments and keeps every sequence number for each,
which is quadratic. `StateWriterTest.replaysAnHourOfTrims` (2,000 trims on 64 partitions, one run each) took 167 s and 18.6 GB, and takes 1.3 s
with disjoint ranges, in a test run whose largest process had 0.8 GB.

| Where a range starts | Verdict |
|---|---|
| At the stored start offset | Not built. After a crash the store is ahead of the replay, which appends trimmed entries again below that offset |
| At the first live entry | Not built. A read after each new range deletion fragments all of them again |
| **At the previous trim since the store was opened, or at 0** | Chosen. It is resolved when the batch is written, because a restore fills several batches at once |

`delayed_write_rate` defaults to the rate limiter's rate when the store opens, which was 48 GiB/s, so writes went from full speed to a stop.
It is now 96 MiB/s, twice the pacer's base rate; that value was not tuned. A bulk load keeps the old behaviour, since no client waits for it.
