# Where the time goes

The main job is to save a cut of the peak's writes in the other region, ten times a second. `CROSSCUT_TRACE=1 ./crosscut bench ...` makes every node log when a cut passes each stage, and prints
the tables below. Times are milliseconds from the proposal of the epoch that ends a cut, as **median cut / slowest 1% of cuts**. The loss window is that time, less the announcement, plus up to
one epoch of 100 ms.

**The question for separate machines,** written before the first run: on one machine all processes share one disk, and the link is a proxy without TCP windows. So that run cannot show which
phase and which machine set the tail when each node has its own disk and a real network, nor whether 27 standbys carry ten times the peak. The smallest clusters that answer this have 17 machines
for the peak, and 96 for ten times.

## The limit

A sync takes 0.3 ms, a message inside a region 1 ms, and one across the link 40 ms. Reading and compressing the last 10 ms of an epoch takes 0.3 ms.

| Phase | Least work | Ends at, ms |
|---|---|---|
| Announce | Two syncs and three messages | 3.6 |
| Journal the marker | One sync | 3.9 |
| Encode | The last read | 4.2 |
| Cross the link | One message | 44.2 |
| Forward | One message | 45.2 |
| Store | One sync | 45.5 |
| Save | One message and one sync; with several groups, three more messages | 47; 50 |

## The peak on 17 machines, before the speed work (192a2cdb)

424,000 writes a second from seven sources; one run of 350 cuts. With seven sources, 90% is the last.

| Phase | Half of the sources | The last | Mean duration | Activity |
|---|---|---|---|---|
| Announce | 8.7 / 38.9 | 10.9 / 40.0 | 10.9 | Waiting for the coordinators |
| Journal | 11.8 / 41.5 | 17.2 / 57.2 | 3.5 | Disk |
| Encode | 13.7 / 43.2 | 20.4 / 68.9 | 2.1 | Computing |
| Cross the link | 61.6 / 94.1 | 70.6 / 119.2 | 48.1 | Sending |
| Forward | 65.6 / 129.1 | 73.8 / 154.9 | 5.1 | Sending, and waiting for the previous write |
| Store | 67.1 / 136.9 | 74.7 / 156.4 | 1.6 | Disk |
| Save | | **82.0 / 165.7** | 17.8 | Waiting for the other sources, then disk |

That is 1.7 times the limit for the typical cut, and 3.5 times for the slowest 1%. Of a source's time, 60% is sending, 32% waiting, 6% disk and 2% computing. The standbys' CPUs were 32% busy, 2% waiting
for the disk and 10% withheld by the hypervisor. Of the 18 slowest cuts, at least seven lost most time in forwarding between standbys, by 40 to 170 ms, and three in one host's sync.
The loss window was 127 / 238 ms. Restoring the newest cut, 7.0 GB, onto one machine took 22 and 24 s.

## The peak on one machine, after the speed work (873a7d0e)

32 cores and one disk, with nothing else running; one run of 341 cuts. A proxy delays the link, and messages inside a region take no time, so the limit is 42 ms.

| Phase | Half of the sources | The last | Mean duration |
|---|---|---|---|
| Announce | 4.2 / 83 | 4.7 / 83 | 9.7 |
| Journal | 9.9 / 212 | 11.2 / 228 | 19.0 |
| Encode | 12.5 / 308 | 14.1 / 430 | 11.2 |
| Cross the link | 56.2 / 468 | 58.0 / 664 | 47.8 |
| Forward | 58.7 / 705 | 60.3 / 863 | 20.5 |
| Store | 61.7 / 724 | 63.0 / 901 | 14.1 |
| Save | | **66.3 / 978** | 35.8 |

The typical cut takes 1.6 times the limit. The CPUs were 39% busy, 13% waiting for the disk and 46% idle. **The tail is the disk:** it took 715 MB/s at 0.3 ms a request for 28 s, and then 620 to 760 MB/s at 7 to 11 ms, fully busy.
The age was about 140 ms until then. A run of 5e7ae314 on the same idle machine had that change after 23 s, and a p99 window of 2,246 ms against 962. [slow-disk.md](slow-disk.md) has the search for its cause.

## The peak on 17 machines, after the speed work

Other machines than before, and far noisier: in each run one lost 47 to 59% of its CPU time. The runs alternated with release 2.0.0, and only the new build was traced. None had a violation.

| | 873a7d0e | 85b82432 |
|---|---|---|
| Loss window, p50 | 223, 180, 204 | 219, 192, 618 |
| Loss window, p99 | 846, 1,998, 1,671 | 780, 710, 3,665 |
| Cores of agents, coordinators and standbys | 5.2, 5.4, 5.4 | 6.0, 6.0, 6.6 |
| Half of the sources stored, median cut | 74, 117, 79 | |
| The last stored | 165, 140, 144 | |
| Saved | 173 / 759, 151 / 1,849, 161 / 1,600 | |

The new build uses about 13% fewer cores. **These runs show no gain in the window, and cannot exclude a worse tail:** it exceeded 1 s in two of three, against one of three. In its first run, the services completed only 74% of the writes.
In the other two, most slow cuts waited for room in a send window, while the standbys lost 10 to 30% of their CPU time. The new send path needs a comparison on steadier machines.
`single-faults.toml` at half the peak passed there, with a worst window of 929 ms.

## Ten times the peak on 96 machines

45 sources, 27 standbys in nine groups and 20 load hosts, with 4 to 8 cores each and as they came. The first run saved one cut in 5 s, because of [the dependency check](kb211-dependency-traffic.md).
These are the runs after that fix (2bd5c286), one each. The services completed 58% of the offered writes at ten times, and 71% at five times, so **neither run carried its load**.

| Phase | Ten times: half | 90% | Last | Five times: half | 90% | Last | Mean duration up to 90% |
|---|---|---|---|---|---|---|---|
| Announce | 9 / 59 | 18 / 72 | 61 / 306 | 7 / 15 | 14 / 30 | 38 / 312 | 8.8 |
| Journal | 14 / 64 | 55 / 196 | 330 / 1,412 | 12 / 20 | 33 / 96 | 134 / 896 | 6.7 |
| Encode | 24 / 70 | 2,881 / 6,354 | 4,386 / 6,891 | 15 / 27 | 46 / 855 | 192 / 1,243 | 9.3 |
| Cross the link | 87 / 178 | 3,308 / 6,755 | 4,874 / 7,157 | 68 / 99 | 123 / 1,193 | 299 / 1,559 | 57.6 |
| Forward | 102 / 227 | 3,475 / 6,842 | 5,001 / 7,360 | 75 / 118 | 141 / 1,243 | 323 / 1,761 | 9.9 |
| Store | 106 / 230 | 3,480 / 6,847 | 5,014 / 7,365 | 78 / 126 | 145 / 1,248 | 326 / 1,764 | 3.1 |
| Save | | | **5,339 / 7,653** | | | **399 / 1,884** | 462, nearly all waiting for the last source |

"Encode" includes the wait for room in the send window. The CPUs at ten times, in percent:

| Machines | User | Kernel, with the network's tunnels | Waiting for the disk | Withheld by the hypervisor: mean, worst | Idle |
|---|---|---|---|---|---|
| Standbys | 14 | 19 | 2 | 20, 68 | 45 |
| Database | 25 | 24 | 1 | 18, 50 | 31 |
| Queue | 27 | 26 | 1 | 18, 50 | 27 |
| Objects | 24 | 26 | 2 | 14, 45 | 34 |
| Load | 25 | 16 | 0 | 20, 57 | 39 |

**It is the tail.** Half of the sources finish within about twice the limit, and every cut then waits for a few.

- At ten times, 26 of the 27 slowest cuts waited for the object hosts 3, 6, 12 and 15. Hosts 3 and 15 lost 45 and 42% of their CPU time. Sources are dealt out in turn, so these four send to the fourth and
  seventh group, in which standbys lost up to 45 and 52%.
- At five times, 22 of the 30 slowest waited for `objects-3` or `queue-13`, which lost 37 and 40%.
- Plain sockets, measured directly after those runs, carried 29 to 255 MB/s from one standby to another. A group at ten times needs about 44 for each pair, and twice that while it leaves out a slow node.

## What stands in the way

1. A stand-in has no replica, so the work of a slow source host cannot be moved or repeated. With 45 hosts, one nearly always loses 40% of its CPU time.
2. The services spend about half of their commit thread, and more than half of their network, on [dependencies](kb211-dependency-traffic.md#what-remains). That is the product's share of the slow hosts' problem.
3. No command moves sources away from a slow group by itself.
4. On one machine, the services write each byte 1.9 times, and the disk does not sustain the resulting 715 MB/s.
5. The check of write latency reported stalls in all six runs on 96 machines: 150 to 56,339 writes. It compares times with and without a fault, and the services were saturated, with a p99 latency above 7 s. The longest wait
   for a control block was 0.0 ms. So these runs neither show a violation of P5 nor exclude one.
