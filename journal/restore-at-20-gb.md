# Restore at 20 GB

**Problem.** After the [redesign](restore-redesign.md), a restore reached 16 to 63% of the speed of a copy, against a target of 80%,
and had not been measured at 20 GB. **The target is still missed**; docs/guides/restore.md has the figures. This work removed wasted disk
traffic, and found no large saving of CPU time.

Unless noted, times are from `scripts/benchmark-restore` on a 32-vCPU VM that ran nothing else. Variants alternate, and every run is listed.
Most have two runs instead of three, and identical runs differ by up to 0.9 s, so only the differences in bytes are certain.

## Roofline

| 20 GB of rows | |
|---|---|
| Target: `cp` of the 10 GB that a standby stores takes 6.0 s | 7.5 s |
| Start and end of the process | 1.2 s |
| Disk: 10 GB read and 9.7 GB written at the rate of `cp` | 5.9 s |
| CPU: 190 s in the restore and an estimated 35 s in the standbys, evenly on 32 vCPUs | 7.0 s |
| Measured | 12.1 s |

The target needs a saturated disk from the first second on, and under 200 CPU seconds with no idle vCPU. The restore keeps about 18 busy,
and runs at half speed or less for 1.5 s while its code is compiled. At 2 GB the target is 0.8 s, less than the fixed cost.

CPU seconds for 4 GB (async-profiler, busy machine, tmpfs):

| Threads | Total | Largest parts |
|---|---|---|
| Table writers | 19.8 | Cache misses on values 4.4 and on keys 3.9; LZ4 3.2 |
| Decoders | 11.5 | XXH3 5.0, of which about 3 before it is optimized |
| JIT compilers; standbys | 8.8; 8.7 | |
| Commit and digest; collector; event loops | 6.4; 4.8; 3.6 | Collections paused the process for 0.65 s |

## Kept

| Change | Before | After |
|---|---|---|
| Stripes only over the standbys that answer: bytes read for 20 GB of objects | 26.0 GB | 20.8 GB |
| Compaction from 138 sorted runs instead of 120: bytes written and read for 20 GB of rows | 12.7 and 17.6 GB; 12.0 and 17.4 GB | 9.7 and 11.7 GB, three times |
| The same, in time, on different VMs | 13.0, 13.7 s | 12.4, 11.9, 12.1 s |
| 24 blobs at a time instead of 8: 6 GB of objects | 6.4, 6.5 s | 6.1, 6.0 s |
| Decompression into reused buffers: 8 GB of rows | 6.3, 5.8 s | 6.2, 6.4, 5.5, 5.6 s |
| Reused buffers for hashes | 1.1 GB allocated for 4 GB | Not timed by itself |
| The configuration's deserializers are built while the arguments are parsed: an empty cut, busy machine | 1.77, 1.87 s | 1.61, 1.75 s |

Reusing buffers gained no measurable time. It stays because it removes two thirds of the allocation with few lines.
All but the compaction change together (e97d0db against b019e72) took 20 GB of rows from 16.3 and 14.4 s to 13.0 and 13.7 s, and
20 GB of objects from 27.6 to 24.9 s.

**Stripes.** The guess was that readahead at the ends of stripes wastes a third of the reads. But stripes of 64 epochs read 8.2 GB for
6 GB, like stripes of 8. The third standby was down, and its stripes went to the least busy node, so both others read all of them.

**Compaction.** The benchmark's largest source has an estimated 130 runs. Its compaction began shortly before the end, and was discarded.
Now it begins only when ingestion is about to wait for it. This moves the threshold from about 6 to 7 GB a source, which happens to include
the benchmark. A larger source still compacts during the restore, and was not measured.

## Not kept

| 8 GB of rows (`journal/restore-variants.patch` of 3c6cfc5) | Time, s | User CPU, s |
|---|---|---|
| Before these changes | 6.5, 6.1 | 80, 74 |
| [Sorting segments of 512 KiB and merging them](restore-merge.patch), with the reused buffers and early deserializers (the base of the following rows) | 6.2, 6.4, 5.5, 5.6 | 80, 80, 74, 77 |
| Calling XXH3 during the start, so that it is compiled early | 6.5, 5.4 | 78, 74 |
| Huge pages in `malloc` | 6.7, 5.4 | 85, 76 |
| 28 runs of 32 MiB and 12 decoders | 5.5, 5.6 | 74, 77 |
| One standby with four connections | 5.8, 5.4 | 77, 76 |
| 96 requests in flight | 6.5, 5.7 | 81, 74 |
| Eight collector threads and early promotion | 5.8, 5.8 | 77, 73 |

The merge was expected to save most of the 8 s of cache misses. They left the profile, but the tournament tree and the extra copy cost as
much: the table writers took 19.5 s instead of 19.8.

| 20 GB of rows ([restore-variants.patch](restore-variants.patch) on b019e72) | Time, s | User CPU, s |
|---|---|---|
| Unchanged | 13.0, 13.7 | 185, 186 |
| Prefetching the values of 64 rows (the base of the following rows) | 12.6, 13.7 | 173, 182 |
| 24 runs in flight, for 0.5 GB more memory | 12.8 | 182 |
| LZ4 level -8, which wrote 19.5 GB | 24.8, 25.4 | 193, 193 |

For 6 GB of objects (6.4 and 6.5 s), 12 reads for each blob over four connections took 6.5 s. On a busy machine, one run each for
4 GB of rows (4.6 to 5.2 s): replaying the profiles of a training run with both compilers took 4.4 s, only the optimizing compiler 4.5 s, a fixed
young generation of 1 GB 4.7 s, less inlining 5.0 s, only the first compiler 5.2 s, and blocking compilation 8.2 s.

## What is left

No single cost exceeds a tenth of the total. Only a backup that already holds the target's table files would avoid the work for each row, and the
standbys must not depend on the target. Objects have no such work: 1.2 s and 41 GB of traffic at 3.3 GB/s predict 89% of a copy at 20 GB.
That is unconfirmed, because the only run met a slow disk.
