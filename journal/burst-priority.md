# Oldest epoch first, against plain sharing of the link

In a burst one host has nearly all the backlog. With plain sharing the other hosts stay current, and the link carries rows and
messages of epochs that cannot be saved for many seconds.

[plain-sharing.patch](plain-sharing.patch) gives every agent its full window at all times. Both versions are commit 22f8e95, run
alternately with `bench --workload workloads/burst.toml --scale 0.1` (restoring only the cut at 20 s), on 32 cores at a load average of
35 to 105 from other work. The link was the bottleneck, so that noise matters little.

| | Oldest epoch first | Plain sharing |
|---|---|---|
| Worst loss window, s | 24.3, 23.6, 23.8 | 26.6, 26.8, 26.8 |
| Bandwidth bound, s | 24.1, 22.8, 22.7 | 22.9, 22.8, 22.9 |
| Ratio | 1.00, 1.03, 1.04 | 1.17, 1.17, 1.17 |
| Median loss window, s | 9.1, 9.3, 9.6 | 10.4, 10.7, 10.3 |
| Link busy while behind, % | 98.1, 99.1, 99.5 | 100.0, 99.9, 97.8 |
| Link bytes for each payload byte | 1.011, 1.009, 1.012 | 1.010, 1.013, 1.018 |
| Longest time between cuts, s | 7.4, 7.5, 7.6 | 8.4, 8.6, 8.6 |

Plain sharing misses the limit of 1.1 times the bound plus 250 ms in every run. The priority meets it, and costs at most about 2% of
utilization, so it stays. No run had a violation.

Both miss the workload's 5 s between cuts at this scale, because `--scale` does not shrink objects: 128 MB take 7.3 s at 140 Mbit/s.
The send window is not scaled either.
