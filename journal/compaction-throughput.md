# Compaction at the peak

**Problem.** One second of deltas at the peak took 1.25 s to compact ([compaction-pacing.md](compaction-pacing.md)), so a standby's
disk would grow without bound.

All figures are from a 32-core VM with a load average of 20 to 50, whose one disk holds the services and all three standbys, and
delivered about 1.5 GB/s of mixed traffic. Each is one run unless it is a range. CPU time varied by a third with the load, so
compare within a table only.

## Limit and profile

A second of the peak is 130 MB of frames and 424,000 records. Every byte must be read, checked and decompressed once, which by the
libraries' speeds is about 0.2 CPU s. If nothing is ever overwritten, the floor moves when the deltas are as large as the bases. Each
ingested byte is then sorted once, and on average read from a base once and written to one twice: 390 MB read and 390 MB written,
and about 1 CPU s, most of it for compression.

The earlier guess was that the threads only waited for the disk. `scripts/benchmark-base-builder` runs without a cluster, and needed
1.6 CPU s even in memory. Half of that went into sorting and writing runs, of mutations that the merge then dropped.

## Builder

| Change | Reason |
|---|---|
| Read the deltas newest first, and drop what a newer one has overwritten or trimmed | The filter holds 8 MiB of exact keys. When it is full it only misses, and the sort removes the rest |
| Merge the old base instead of sorting it again | Saves a temporary copy. The order is verified instead |
| Radix sort of `long` values, and a tree of two-way merges | `VarHandle` reads in the comparator were 7 to 8% of all samples |
| Merge passes, trimmed bases and skipped parts in bounded steps | Each used to be one unpaced step, of terabytes at a retention of one day |

For each second of deltas, on one thread, with `scripts/benchmark-base-builder small|growing 4 DIRECTORY`:

| Live state | Code | Seconds | CPU s | MB read | MB written |
|---|---|---|---|---|---|
| 100 MB | Before (6c803f7) | 2.27 | 2.07 | 351 | 248 |
| | New builder (d6664c2), through the page cache | 0.98 | 0.96 | 225 | 120 |
| | New builder (d6664c2) | 1.55 | 1.15 | 228 | 120 |
| | **With fewer, larger reads (1e9759b)** | 1.35 | 1.05 | 238 | 120 |
| Growing | Before | 3.49 | 3.04 | 514 | 521 |
| | New builder, through the page cache | 2.38 | 2.10 | 384 | 386 |
| | New builder | 2.73 | 2.14 | 389 | 386 |
| | **With fewer, larger reads** | 2.56 | 2.05 | 417 | 386 |

The same in memory, in CPU s, twice each:

| Live state | Variant | CPU s |
|---|---|---|
| 100 MB | Before | 1.85 to 1.88 |
| | New sort and base merge, without the filter | 1.35 to 1.37 |
| | With the filter | 0.87 to 0.99 |
| | The final code on 20 s of deltas, which amortizes the base (one run) | 0.60 |
| Growing | Final | 1.98 to 2.05 |
| | Uncompressed runs. Rejected: they are about half as large again | 1.93 to 1.94 |
| | The JVM's default inlining limits. Rejected | 2.23 to 2.26 |

Disk traffic is near the limit above, and CPU time at two to three times it. The profile is now flat, with LZ4 first at a fifth.

Reads through the page cache are faster on an otherwise idle disk, and were not compared in a cluster. They were rejected because
all sources share one log: read-ahead, 8 MB on the test machine, fetches the other sources' frames too, and a log of terabytes has
left the cache when their jobs arrive. A direct read of 4 KB cost 62 µs against 140 µs for 128 KB, and each took about 1 ms beside the
peak. So a `DeltaEntry` now lists the sizes of its frames, which saves reading each header first, and bases and runs are read up to
768 KiB ahead.

## Whole system

`scripts/benchmark-compaction SECONDS RATE small|growing`. Its queue keeps messages for longer than its cuts are retained, so even with
`small` every message passes through a run and a base.

| Code | Arguments | p99 during, ms | Outside | Worst window after 5 s | Standby's disk |
|---|---|---|---|---|---|
| Before, from the earlier entry | 4,000 a second | 640 | 168 | | Grows |
| New builder | `42 4000 small` | 275 | 205 | 426 | |
| With larger reads and paced deletion | `42 4000 small` | 232 | 185 | 302 | |
| Final | `80 4000 small`; the services reached 159 of 176 MB/s | 268 | 179 | 408 | 4.3 GB at the top of each of three cycles |
| Final | `45 1333 small` | 180 | 174 | 231 | 1.2 to 1.3 GB at the top of each cycle |
| Final | `56 1333 growing` | 183 | 165 | 217 | Idle between compactions |

Compaction now keeps up with the peak, but three standbys saturate the one disk, and **the rise of 25 to 50% misses the limit there**.
At a third of the peak that disk carries what one standby's own would carry at the peak, and the rise is 4 and 11%.

On [separate machines](figures-of-earlier-releases.md#separate-machines-and-scaling), with six cores and a disk for each standby (e21b67c), the `small` workload ran for 100 s at the peak. Disk use levelled off
after 35 s between 2.4 and 3.9 GB, and the three standbys used 5.4 cores against about 3.3 without compaction. The p99 was 212 ms, and was not
split by compaction. Runs without compaction on other days had 166 to 262 ms.

The worst seconds coincided with deletions, when the file system discarded 2 to 3 GB at once. Expired segments are now renamed and
truncated by 8 MiB at a time, unless half of the disk limit is used or they have other hard links. That time counts as compaction. Smaller
segments would do the same, but a day would then be 200,000 files. This change and the larger reads were not measured apart in a cluster.

The pacer assumed that a new base is as large as the old one. By calculation that left no margin for a first base. It now counts sorted
runs and unfinished bases.

## Not built

| Option | Why not |
|---|---|
| One standby builds each base, and the others fetch it | It would divide the work by three, but one node's bad memory would reach all three copies |
| Sort references to large values, not the values | Fetching 20 KB means reading and decompressing a frame of 256 KiB |
| Reuse unchanged frames of the old base | Needs content-defined frame boundaries, and gains nothing with random keys |
| Several threads for one source | A queue host with 100,000 messages a second needs 0.3 to 0.4 CPU s a second. One with three times that would need it |
