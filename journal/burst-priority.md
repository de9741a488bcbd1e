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

## On real TCP

2027-01-08. On separate machines the burst reached 24 to 27 s. Plain sockets, two hosts unlimited and four at 5 MB/s, carried 173.8 MB/s through the cap of 175.
The bound below is that of each run's own cuts at 175 MB/s; the 17 s that I had quoted came from other runs. Each lost percent of the link adds 0.8 s.

A trace of 8da66fa split the excess of 6.1 s:

| Cause | Share |
|---|---|
| **No priority.** This link has one queue for each host. The database and queue hosts measured 80 ms while the object hosts measured 120, so they never yielded | about 3 s |
| The link carried about 171 MB/s | about 2 s |
| 1.06% of the bytes were sent twice | about 1 s |

The disks were half idle, and no standby reported congestion.

| Variant; one run each, the first four with one seed | Worst window, s | Bound, s | Ratio | Bytes sent for each payload byte |
|---|---|---|---|---|
| 8da66fa | 24.4 | 18.3 | 1.33 | 1.011 |
| Pause hosts 2 s ahead on such a link; no early retransmission with a long backlog | 21.3 | 17.7 | 1.21 | 1.003 |
| Also leave out a node only at 400 ms of delay, not 60, with a long backlog | 20.1 | 18.6 | 1.08 | 1.003 |
| Also full priority up to 1.6 s ahead on such a link, and a pause at 1.8 s | 19.4 | 18.3 | 1.07 | 1.004 |
| The same with three new seeds | **22.8**, 20.4, 19.9 | 18.3, 18.8, 18.8 | **1.24**, 1.08, 1.06 | 1.005, 1.003, 1.002 |

In the run that missed, forwarding between the standbys took 80 to 180 ms instead of 20 to 60, and the link carried about 167 MB/s.

Pausing whenever the oldest sender measures a queue would idle the link if that host has a bottleneck of its own. `FairQueueDetector` therefore also requires
85% of the highest total rate. It does not detect one queue for each *connection*, because the control connection then measures no queue at all.

## Catch-up

I had blamed reconnecting for the missing 12%. It takes 0.4 s. The trace showed every agent at background priority at once: at four times real speed, a report is
six or more epochs old on arrival, so each was more than 300 ms ahead of the others. The standbys now add the backlog's recent decrease to the epoch that they relay.

| One run each | Before | After |
|---|---|---|
| `catch-up.toml`, link busy while behind | 90.5% | 97.9% |
| Real TCP, saved bytes from the link's return until the age is under 1 s | 158 MB/s, 91% of plain sockets | 166 MB/s, 95.5% |
