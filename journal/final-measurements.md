# Measurements of 3.0.0

Every run behind [Performance](../docs/design/performance.md). Each comparison had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. Its two commits
alternated, three times each, without a warm-up; the rows are in that order. *Wait* is the time for which the virtual CPUs waited for the hypervisor, summed over the CPUs.
Times are in ms, as p50 / p99 / maximum. Cores are agents + coordinators + standbys. No run had a violation, a break, a gap or an error.

## 2.0.0 (85b82432) against 3.0.0 (b5951659)

Each run is these two commands, and its wait covers both:

```sh
./crosscut bench --workload workloads/peak.toml --no-restore
./crosscut bench --workload workloads/single-faults.toml --scale 0.5 --no-restore
```

| Peak | Wait, s | Window | Age | Write latency | Cores | Worst window of each 5 s |
|---|---|---|---|---|---|---|
| 85b82432 | 50.1 | 366 / 6102 / 6268 | 243 / 6280 / 6437 | 45.8 / 510 / 957 | 2.68 + 0.45 + 2.74 | 1011 407 209 1388 3315 5856 6268 1138 |
| b5951659 | 2.3 | 316 / 1945 / 2140 | 320 / 2063 / 2354 | 47.7 / 263 / 700 | 2.08 + 0.36 + 2.03 | 545 182 178 191 937 1144 1278 2140 |
| 85b82432 | 2.4 | 155 / 5166 / 5516 | 197 / 5250 / 5751 | 11.6 / 353 / 816 | 2.30 + 0.41 + 2.45 | 490 189 190 192 191 1261 3187 5516 |
| b5951659 | 3.0 | 135 / 1414 / 1702 | 184 / 1571 / 1804 | 10.6 / 225 / 425 | 2.15 + 0.37 + 2.21 | 516 204 185 504 311 168 472 1702 |
| 85b82432 | 3.7 | 149 / 3349 / 3592 | 195 / 3435 / 3786 | 11.4 / 301 / 483 | 2.39 + 0.42 + 2.64 | 559 198 193 897 2806 3592 189 182 |
| b5951659 | 23.6 | 1520 / 13078 / 13428 | 1283 / 13369 / 13683 | 113 / 807 / 2355 | 2.28 + 0.39 + 2.28 | 569 194 196 733 2724 5940 9070 13428 |

None passed. The disk was not measured during these runs; [slow-disk.md](slow-disk.md) has the same pattern with measurements. A backup that falls behind uses fewer cores
than one that keeps up, so the second table is the better comparison of CPU time. The largest backup process had 813 to 844 MB in the two workloads.

| Single faults | Window | Age | Write latency | Cores |
|---|---|---|---|---|
| 85b82432 | 116 / 365 / 507 | 165 / 442 / 582 | 7.4 / 2521 / 3439 | 1.36 + 0.46 + 2.12 |
| b5951659 | 109 / 208 / 351 | 159 / 258 / 404 | 6.9 / 2468 / 3418 | 1.17 + 0.40 + 1.64 |
| 85b82432 | 112 / 201 / 389 | 161 / 247 / 432 | 7.2 / 2597 / 3590 | 1.31 + 0.43 + 2.04 |
| b5951659 | 109 / 213 / 363 | 157 / 262 / 409 | 7.0 / 2533 / 3514 | 1.15 + 0.39 + 1.63 |
| 85b82432 | 113 / 215 / 379 | 162 / 263 / 543 | 7.1 / 2523 / 3613 | 1.30 + 0.44 + 2.03 |
| b5951659 | 113 / 273 / 389 | 162 / 325 / 424 | 7.5 / 2644 / 3756 | 1.24 + 0.42 + 1.71 |

All passed; the first missed the target of 500 ms. The write latency includes writes to the paused database and the killed queue.

## Tuned brokers (b5951659) against those of `bench` (f3788495)

The product's code is the same in both.

```sh
./crosscut bench --services real --workload workloads/machine-faults.toml --scale 0.01
```

| Commit | Wait, s | Window | Beyond the outages, p99 / maximum | Write latency | Cores | Restores of the newest cut |
|---|---|---|---|---|---|---|
| b5951659 | 726.4 | 185 / 5278 / 6092 | 5322 / 6092 | 13.5 / 1224 / 2224 | 2.28 + 0.44 + 1.00 | 456 MB; 13.4, 9.0 s |
| f3788495 | 286.1 | 174 / 8395 / 9345 | 4302 / 5133 | 9.6 / 3885 / 5845 | 2.03 + 0.41 + 0.92 | 469 MB; 9.9, 8.2 s |
| b5951659 | 145.9 | 158 / 1651 / 2260 | 711 / 1188 | 7.6 / 772 / 2142 | 1.77 + 0.38 + 0.84 | 456 MB; 7.7, 7.2 s |
| f3788495 | 1.7 | 152 / 4348 / 5298 | 1029 / 1589 | 6.5 / 2415 / 3846 | 1.67 + 0.35 + 0.77 | 471 MB; 9.2, 8.8 s |
| b5951659 | 1.8 | 149 / 1552 / 1883 | 1214 / 1833 | 6.1 / 646 / 2169 | 1.71 + 0.35 + 0.76 | 474 MB; 8.6, 8.4 s |
| f3788495 | 2.5 | 176 / 16861 / 17811 | 16410 / 17263 | 6.2 / 2824 / 4522 | 1.71 + 0.34 + 0.74 | 405 MB; 7.5, 7.3 s |

None passed. The worst window beyond the outages, for each fault and in the same order of runs:

| Second and fault | Tuned | `bench` | Tuned | `bench` | Tuned | `bench` |
|---|---|---|---|---|---|---|
| 10, power loss | 2452 | 2395 | 673 | 511 | 597 | 593 |
| 21, database paused | 722 | 713 | 774 | 1279 | 1319 | 781 |
| 30, partition | 337 | 565 | 288 | 243 | 516 | 509 |
| 38, delay | 368 | 254 | 240 | 262 | 651 | 648 |
| 46, CPU limit | 610 | 793 | 872 | 680 | 1833 | 1107 |
| 56, broker wiped | 1510 | 5133 | 1188 | 1589 | 746 | 2260 |
| 68, database rolled back | 1570 | 1072 | 821 | 822 | 940 | 934 |
| 80, object host destroyed | 306 | 327 | 245 | 246 | 254 | 3711 |
| 86, leader destroyed | 282 | 257 | 242 | 277 | 260 | 9264 |
| 92, standby destroyed | 315 | 259 | 366 | 428 | 339 | 17263 |

The first run's 6,092 ms came before its first fault. **In the last run, the window grew by a second each second from second 82 until the region was lost at 100,** while the services
took all writes. The logs were deleted with the run's data, so the cause is unknown.

## An early build (ae333a7) against 3.0.0 (f3788495)

That build precedes 1.0.0 and has no `--no-restore`. Without the workload's `restores`, both still restore the newest cut twice, 3.5 GB each time.

```sh
grep -v '^restores' workloads/peak.toml >/tmp/peak.toml
./crosscut bench --workload /tmp/peak.toml --scale 0.5
```

| Commit | Wait, s | Window | Age | Write latency | Cores | Stand-ins' cores | Largest backup process, MB | Restores, s |
|---|---|---|---|---|---|---|---|---|
| ae333a7 | 1.7 | 106 / 175 / 259 | 154 / 236 / 324 | 5.6 / 38.0 / 143 | 1.14 + 0.31 + 1.69 | 3.91 | 274 | 14.4, 10.2 |
| f3788495 | 2.2 | 108 / 161 / 177 | 157 / 210 / 223 | 6.6 / 13.0 / 25.2 | 1.14 + 0.34 + 1.52 | 2.07 | 849 | 3.9, 4.0 |
| ae333a7 | 1.3 | 104 / 154 / 165 | 151 / 202 / 208 | 5.2 / 13.2 / 28.1 | 1.10 + 0.29 + 1.59 | 3.80 | 270 | 10.3, 9.6 |
| f3788495 | 0.6 | 107 / 158 / 184 | 155 / 206 / 234 | 6.4 / 12.4 / 23.2 | 1.05 + 0.32 + 1.46 | 1.96 | 846 | 4.3, 3.9 |
| ae333a7 | 0.8 | 115 / 237 / 309 | 165 / 310 / 383 | 6.6 / 86.8 / 142 | 1.05 + 0.28 + 1.43 | 3.32 | 280 | 11.9, 9.6 |
| f3788495 | 0.9 | 106 / 167 / 279 | 155 / 218 / 324 | 6.3 / 22.8 / 106 | 1.02 + 0.31 + 1.40 | 1.88 | 845 | 3.9, 4.0 |

All passed, and only the second run of each met the target. The window and the backup's CPU time are within the early build's range. Restores take 40% of the time and the stand-ins half of the
CPU time, and the largest backup process has three times the memory.
