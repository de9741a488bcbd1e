# Less work for each restored row

**Problem.** After [the first round](restore-speed.md), 20 GB of rows took 33 s and 490 CPU seconds, and 7 GB of the
peak workload took 30 s. **The target of 80% of a copy is still missed**; docs/guides/restore.md has the figures.

All changes together, alternating with e950f00 on 1.9 GB of the peak workload: 11.6, 9.7 and 7.4 s before, and 6.4, 6.3
and 4.6 s after. The VM's host was contended. The later commit also has the binary wire codec, and the two were not
measured apart.

## Roofline

`cp` moves 1.7 GB/s, and rows are stored at half their size, so 10 GB of rows would have to take 3.7 s. A restore of
almost nothing takes 1.2 s. The remaining 2.5 s are 80 CPU seconds on 32 vCPUs, or 2.7 µs a row, the standbys included.
It was 8 µs, and is now 4.5 µs. At 2 GB the target is 0.7 s, which is less than the start of the JVM and TLS.

## Changes without a measurement of their own

| Change | Reason |
|---|---|
| Requests of 512 KiB and batches of 1 MiB, instead of four frames each | Agents ship records as they commit, so frames can be far below 256 KiB. Every four frames paid for a round trip, a write batch and a progress record |
| One request for many small deltas | A day has 864,000 deltas of each source |
| The digest in the same pass | Reading back 5 GB of table files takes 2.2 s of the disk alone, of a budget of 3.7 s. Objects were read in key order, which is random on disk |
| No compaction below 120 sorted runs | It rewrote all data from 3 GB a source on. The services now do that after their start; a source of over 6 GB still compacts during the restore |

The digest was a SHA-256 over the sorted state. It is now built from a sum of 64-bit entry hashes for each stream, which
needs no order. Overwritten entries must drop out, so 24 bytes for each mutation go to a temporary file of 256 hash
partitions, and each partition is deduplicated in memory at the end. Two things are lost. The digest detects accidents
but not forgery, like the hash chains. And it describes what was handed to the store; `--read-back` and `drill` compute
it from the stored data and compare, which nothing did before.

## Measured alternatives

10 GB of rows in four sources, idle VM, cold cache, one run each unless a range is given. Repeated runs differ by up to
0.7 s. Commits c81b7ab and b658a68 have the switches and `scripts/benchmark-restore-variants`.

| With memtables (c81b7ab) | Time | User CPU |
|---|---|---|
| Vector memtables, 20 flush threads | 9.6 to 10.2 s | 150 to 156 s |
| Also a young generation of 400 MB (the base of the following rows) | 9.9 s | 153 s |
| 8 flush threads and 4 memtables, as before | 14.1 s | 142 s |
| Skip-list memtables | 11.7 s | 106 s |
| No compression, which writes 9.0 GB instead of 4.8 | 9.5 s | 133 s |
| Memtables of 32 MiB | 9.5 s | 151 s |
| 16 decoding threads instead of 8 | 9.6 s | 154 s |
| One connection to each standby instead of four | 8.5 s | 136 s |
| Only the optimizing compiler; no uncommon traps | 9.4; 9.3 s | 150; 154 s |
| Huge pages in `malloc` | 10.3 to 10.9 s | 161 to 163 s |

The skip list exposed a wrong guess of the first round. Vector memtables move the sort off the commit thread, but their
comparison sort costs 45 CPU seconds more than all skip-list inserts. `TableLoader` therefore sorts 4-byte key pieces
in a `long[]`, writes table files and ingests them in order. Object sources keep memtables, because they need lookups.

| With ingested table files (b658a68) | Time | User CPU | Read from disk |
|---|---|---|---|
| **16 runs in flight, two connections, stripes of 8 epochs for each standby** | 8.0 to 8.3 s | 107 to 113 s | 6.7 GB |
| Each request to the least busy standby, as before | 8.8 s | 102 s | 8.9 GB |
| 8 runs in flight | 9.8 s | 97 s | |
| Runs of 32 MiB instead of 64: 2.3 GB of memory instead of 2.9. 48 MiB was chosen | 7.8 s | 105 s | |
| 16 decoding threads | 7.7 s | 109 s | |
| A young generation of 300 MB; no uncommon traps | 9.3; 8.7 s | 117; 122 s | |

The backup has 5.0 GB. With a readahead of 8 MiB, each standby read nearly all of it to serve half. Direct reads would
avoid that, but 16 KiB reads on one thread took 10.8 s for 300 MB, against 0.3 s through the page cache (busy machine).

A profile then showed half of the table writers' time in cache misses on keys that lay between the values. Keeping keys
apart took 3 million rows from 9.1 to 9.2 CPU seconds to 8.3 to 8.6 (in one process, busy machine).

| 6 GB of objects (b658a68) | Time |
|---|---|
| **Direct writes, 8 blobs at a time, stripes** | 6.8 to 7.2 s |
| Buffered writes | 6.4 s |
| 16 blobs at a time; four connections | 6.5; 6.6 s |
| No stripes, which reads 9.5 GB instead of 7.2 | 7.2 s |

None of these matters: after the start, the disk moves 2.4 GB/s in both directions together, against 3.1 GB/s for `cp`.
Direct writes stay only because they keep blobs out of the page cache that the standbys read through.

## Not built

Bases stored as the target's table files would restore at the speed of a copy, but the standbys would depend on the
stand-ins. Writing the records to the services' logs would only move the time into their start. Small blobs are not
batched: each costs two syncs, eight at a time, and objects up to the inline limit are not blobs.
