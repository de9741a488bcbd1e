# Comparisons: the baseline, compression, forwarding, run length and failovers

2027-01-08. Each series ran on a separate 32-core virtual machine (AMD EPYC, one disk) that ran nothing else. Versions alternated,
there was no warm-up, and every run is listed. *CPU wait* is the time that the virtual CPUs waited for their host, summed
over all cores; above about 30 s it spoils a run's latencies. Cores and RSS are for agents / coordinators / standbys unless noted.

## The baseline against f196083, at the full peak

```sh
sed "s/^seed = .*/seed = $RANDOM/" workloads/peak.toml > w.toml
./crosscut bench --workload w.toml --report r.json
```

| Version | Seed | CPU wait, s | Rows/s | Window p50 / p99 / max, ms | Max in seconds 5 to 20 | Age p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| baseline | 17481 | **85.2** | 116,864 | 160 / 5,898 / 6,142 | 216 | 6,022 | 67.8 / 2,689 |
| baseline | 4717 | 1.8 | 110,779 | 471 / 7,688 / 7,955 | 190 | 7,844 | 16.4 / 2,030 |
| baseline | 31305 | 0.9 | 112,383 | 355 / 8,806 / 9,156 | 178 | 8,524 | 15.9 / 1,733 |
| f196083 | 31016 | 2.9 | 120,211 | 106 / 493 / 712 | 207 | 424 | 7.4 / 77 |
| f196083 | 17694 | 1.4 | 118,786 | 131 / 4,006 / 4,343 | 192 | 3,939 | 8.9 / 184 |
| f196083 | 32757 | 13.1 | 119,153 | 133 / 6,000 / 6,350 | 194 | 6,086 | 9.7 / 245 |

| Version | Seed | Cores | Peak RSS, MB | Newest cut, restored twice | Two random cuts |
|---|---|---|---|---|---|
| baseline | 17481 | 2.42 / 0.34 / 2.74 | 388 / 120 / 742 | 6.79 GB: 22.8 s, 16.1 s | 3.45 GB: 6.9 s; 4.09 GB: 8.7 s |
| baseline | 4717 | 1.89 / 0.27 / 1.84 | 367 / 119 / 613 | 5.56 GB: 15.9 s, 11.0 s | 1.62 GB: 3.8 s; 3.27 GB: 7.1 s |
| baseline | 31305 | 1.87 / 0.26 / 1.78 | 354 / 119 / 560 | 5.37 GB: 16.5 s, 10.4 s | 4.56 GB: 8.5 s; 4.39 GB: 8.9 s |
| f196083 | 31016 | 1.87 / 0.33 / 2.13 | 270 / 150 / 943 | 7.02 GB: 6.0 s, 5.6 s | 3.97 GB: 3.2 s; 6.43 GB: 4.7 s |
| f196083 | 17694 | 1.77 / 0.31 / 1.92 | 315 / 149 / 938 | 6.31 GB: 5.2 s, 5.0 s | 1.80 GB: 2.1 s; 4.58 GB: 3.6 s |
| f196083 | 32757 | 1.80 / 0.32 / 1.92 | 335 / 155 / 918 | 5.97 GB: 5.2 s, 5.5 s | 3.68 GB: 3.3 s; 5.45 GB: 4.1 s |

No run had a violation or an error, but **five of the six exceeded the window of 1 s**. In those five, `vmstat` showed writes falling
from about 700 MB/s to about 550 or less, and I/O wait rising from under 10% to 25 to 31%, as the window began to grow: after 22 s
for the baseline and 28 s for f196083. [baseline.md](baseline.md) describes the same limit of a disk that all nodes share.
A backup that is behind does less work, so those runs understate its CPU. Restores are two to four times as fast as the baseline's,
and a standby uses more memory.

## Compression, and forwarding against two copies

Commit babe568 ("product") against the same commit with [shipping-variants.patch](shipping-variants.patch). `--scale 0.25` also scales the
link, to 1,000 and 275 Mbit/s.

```sh
patch -p1 < journal/shipping-variants.patch    # not for "product"
sed "/^\[schedule\]/,\$d; s/^seed = .*/seed = $seed/; s/^duration_s = .*/duration_s = 15/; s/\[40, 4000\]/[15, 4000]/
     s/^mbit_s = .*/mbit_s = $mbit_s/" workloads/peak.toml > w.toml
CROSSCUT_JAVA_OPTIONS=-Dvariant=$variant ./crosscut bench --workload w.toml --no-restore --scale 0.25 --report r.json
```

Each cell lists seeds 2101, 2102 and 2103. CPU wait was 1.5, 0.5 and 1.2 s for each seed's two product runs together, and 4.6, 5.8 and 8.1 s
for its eight variant runs. No run had a violation or an error.

| `mbit_s` | Variant | Window p50, ms | Window p99, ms | Link, MB | Agents' cores | Standbys' cores |
|---|---|---|---|---|---|---|
| 4000 | product | 101, 100, 101 | 153, 151, 152 | 397, 388, 395 | 0.83, 0.78, 0.83 | 1.42, 1.33, 1.39 |
| 4000 | `lz4` | 101, 102, 101 | 153, 152, 152 | 396, 389, 395 | 0.82, 0.88, 0.81 | 1.40, 1.52, 1.40 |
| 4000 | `zstd` | 102, 103, 102 | 152, 154, 153 | 392, 383, 390 | 0.87, 0.91, 0.87 | 1.37, 1.47, 1.40 |
| 4000 | `none` | 103, 102, 102 | 154, 153, 154 | 615, 603, 613 | 0.84, 0.82, 0.84 | 1.57, 1.56, 1.62 |
| 4000 | `two-copies` | 102, 101, 103 | 153, 152, 157 | 790, 775, 789 | 0.83, 0.83, 0.94 | 1.29, 1.33, 1.52 |
| 1100 | product | 116, 114, 115 | 173, 171, 172 | 395, 388, 394 | 0.83, 0.82, 0.80 | 1.45, 1.45, 1.42 |
| 1100 | `lz4` | 117, 114, 116 | 175, 172, 174 | 395, 388, 394 | 0.85, 0.82, 0.83 | 1.48, 1.48, 1.52 |
| 1100 | `zstd` | 116, 113, 117 | 173, 167, 176 | 390, 383, 391 | 0.87, 0.81, 0.94 | 1.45, 1.36, 1.57 |
| 1100 | `none` | 2210, 2273, 2290 | 3532, 3334, 3502 | 473, 470, 473 | 0.97, 0.86, 0.91 | 2.08, 1.89, 2.06 |
| 1100 | `two-copies` | 3148, 3214, 3254 | 5204, 5182, 5307 | 484, 482, 484 | 0.87, 0.88, 0.83 | 1.36, 1.24, 1.23 |

On the wide link no option changes the window. No compression costs 1.55 times the bytes, and two copies cost twice the bytes. On the
narrow link both saturate it and end with a backlog, so their bytes there are the link's capacity and their windows depend on the run's
length. That decides for compression and forwarding. zstd saves 1% of the bytes of these payloads; [compression.md](compression.md) explains why
it is kept. The product never had a backlog here, so these runs do not measure its switch to zstd.

## The baseline against 26be816, at half the peak

At this load the disk keeps up. Only an early cut was restored, to save time.

```sh
sed "s/^seed = .*/seed = $seed/"'; s/cuts = \[[^]]*\]/cuts = ["at:3"]/' workloads/peak.toml > w.toml
./crosscut bench --workload w.toml --scale 0.5 --report r.json
```

The runs of 26be816 in this section and the next two ran in three batches, and CPU wait is known only for a whole batch: 2.3 s for A,
4.4 s for B and **200.5 s for C**, which took 573 s. No run in these sections had a violation or an error.

| Version | Seed | CPU wait, s | Window p50 / p99 / max, ms | Age p99, ms | Write p50 / p99, ms | Cores | Peak RSS, MB |
|---|---|---|---|---|---|---|---|
| baseline | 3101 | 0.9 | 105 / 156 / 198 | 204 | 5.5 / 15.6 | 1.13 / 0.31 / 1.72 | 252 / 123 / 267 |
| baseline | 3102 | 0.7 | 105 / 155 / 167 | 203 | 5.6 / 14.9 | 1.15 / 0.31 / 1.67 | 252 / 123 / 268 |
| baseline | 3103 | 0.5 | 103 / 153 / 162 | 201 | 4.9 / 11.7 | 1.04 / 0.29 / 1.52 | 253 / 122 / 268 |
| 26be816 | 3101 | A | 100 / 152 / 167 | 201 | 6.0 / 14.1 | 1.00 / 0.32 / 1.49 | 264 / 151 / 818 |
| 26be816 | 3102 | B | 101 / 152 / 169 | 200 | 6.0 / 13.8 | 1.02 / 0.33 / 1.51 | 267 / 150 / 820 |
| 26be816 | 3103 | C | 100 / 152 / 205 | 200 | 5.7 / 14.3 | 0.94 / 0.30 / 1.38 | 265 / 152 / 815 |

With the same seed, the p99 window is 1 to 4 ms shorter and the backup uses 8 to 11% less CPU. Both gains only about equal the range of the
baseline's own runs. A standby uses three times the memory, and the median write takes 0.5 to 0.8 ms longer.

## Ten times the run length

```sh
sed "/^\[schedule\]/,\$d; s/^seed = .*/seed = $seed/; s/^duration_s = .*/duration_s = $duration_s/
     s/\[40, 4000\]/[$duration_s, 4000]/" workloads/peak.toml > w.toml
./crosscut bench --workload w.toml --no-restore --scale 0.25 --report r.json
```

| `duration_s` | Seed | Batch | Peak RSS, MB | Cores | Window p50 / p99 / max, ms | A standby's disk, GB |
|---|---|---|---|---|---|---|
| 40 | 3102 | B | 269 / 150 / 778 | 0.67 / 0.31 / 1.15 | 99 / 150 / 173 | 1.14 |
| 400 | 3103 | C | 268 / 154 / 795 | 0.42 / 0.16 / 0.92 | 99 / 154 / 207 | 11.78 |

Memory does not grow. The largest standby's maximum in each 40 s of the long run was 786, 795, 791, 793, 793, 794, 793, 792, 792 and 790 MB;
the agents' stayed between 259 and 268 MB and the coordinators' between 144 and 154 MB. These are single runs at a quarter of the peak, and both are
shorter than the retention of 600 s, so neither includes compaction.

## Coordinator failovers

```sh
./crosscut bench --workload workloads/failovers-1.toml --scale 0.5 --report r.json    # also failovers-2 and failovers-3
```

Each run has seven faults of each kind, and had 35 leader changes and no gap. The last five columns give the median and the maximum
of each fault's worst window, in ms.

| Workload | Batch | Window p50 / p99 / max, ms | Cores | Peak RSS, MB | `kill` | `rollback` | `wipe` | One-way `partition` | `pause` |
|---|---|---|---|---|---|---|---|---|---|
| `failovers-1` | A | 102 / 253 / 382 | 0.92 / 1.40 / 1.38 | 271 / 155 / 823 | 171, 201 | 167, 196 | 165, 203 | 273, 311 | 315, 382 |
| `failovers-2` | B | 105 / 233 / 325 | 0.90 / 1.38 / 1.36 | 273 / 154 / 831 | 187, 196 | 182, 226 | 172, 230 | 281, 325 | 280, 299 |
| `failovers-3` | C | 101 / 245 / 332 | 0.88 / 1.31 / 1.29 | 271 / 155 / 812 | 177, 219 | 162, 190 | 166, 183 | 302, 319 | 292, 332 |

## Alternating runs on a quiet machine

The two commits of each row ran in turn, on a 32-core machine with nothing else on it. `bench` ran with `--no-restore`.

| Measure | Commits | Before | After |
|---|---|---|---|
| `burst.toml`, worst window in s | c67fde0, and with [blob eviction](burst-page-cache.md) alone | 60.6, 55.1, 62.3 | 44.0, 50.7, 43.8 |
| `peak.toml`, p99 window in ms | 8da66fa, 7987b77 | 4,874; 3,181; 5,109; 159 | 605; 475; 1,244; 2,934 |
| `benchmark-base-builder small 4`, CPU s for each second of deltas | 6c803f7, 5665e51 | 1.69, 1.21, 1.23 | 0.79, 0.71, 0.74 |
| The same with `growing` | | 2.35, 1.98, 1.92 | 1.53, 1.49, 1.41 |
| `long-outage.toml` | | Failed three times | Passed three times |
| `verify` of 200,000 cuts, s | 3c6cfc5, 63e7c55 | 18.2, 14.6, 14.5 | 2.8, 2.7, 2.7 |

That machine's disk alternated between about 880 and 440 MB/s every 20 s. All six burst runs failed, and five of the eight peak runs exceeded 1 s.
**The peak's ranges overlap, so this does not confirm the gain of [segment reuse](segment-reuse.md):** the one run without a slow phase was the old code's, at 159 ms.

## The cost of the proofs, the election and the checksums

`./crosscut bench --workload peak.toml --scale 0.5`, alternating on an otherwise idle 32-core machine. All runs passed with no violation. The
changes were measured together, so the share of each is unknown; the marker's second fsync is the likely cause of the 3 ms.

| | p99 loss window, ms | Cores of agents, coordinators and standbys |
|---|---|---|
| cffb1d6 | 151.2, 150.4, 150.3 | 2.81, 2.76, 2.74 |
| 0f33cec | 152.8, 153.8, 153.3 | 2.95, 3.04, 2.98 |

An earlier comparison with 49d0f40, on a host that was busy at first, gave 357, 166 and 151 ms against 212, 154 and 155 ms.
