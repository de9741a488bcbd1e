# Figures of earlier releases

The performance and scaling pages as they stood before 3.0.0, with the build of each figure. [Performance](../docs/design/performance.md) has the current ones.

## Performance

The *peak* is 120,000 rows, 300,000 messages and 4,000 objects a second: 176 MB/s, or 120 MB/s after compression. On this page all 28
processes run on one virtual machine with 32 AMD EPYC cores and one disk, with TLS, fsync and an emulated round trip of 80 ms.
[Scaling](#separate-machines-and-scaling) has real TCP, separate machines and ten times the peak, and [Restore](../docs/guides/restore.md) has restore and promotion.

**All figures were measured for release 1.0.0, except under [Later builds](#later-builds).**

```sh
scripts/run-workloads results workloads/{peak,single-faults,stragglers}.toml    # and so on; add -- --scale 0.5 to halve a load
```

**The shared disk must sustain 700 MB/s for the peak, and 1,000 MB/s for the burst.** This virtual disk drops to about 500 MB/s for 5 to
40 s at a time, and **the peak then [misses its goal](#a-slow-disk-and-saturated-cpus).** With such a disk, use
`--scale`, or `bench --dir` on tmpfs. Figures marked *tmpfs* show the backup without the disk's limit, and without the cost of fsync.

### Later builds

These commits follow 1.0.0. dffd5f36 is the earliest, and 22049303 has the code of 2.0.0. Each cell lists three runs of `bench` on 32 cores, in ms. Where a row has two builds, their runs alternated,
and none had a violation. The [journal](cost-of-fixes.md) also has write latency and CPU use.

| Workload and measure | dffd5f36 | Later | Its commit |
|---|---|---|---|
| `peak.toml --scale 0.5`, p99 window | 155, 155, 154 | 157, 156, 156 | e188254d |
| `peak.toml` on *tmpfs*, p99 window | 158, 150, 150 | 156, 155, 156 | 22049303 |
| The same, worst window | 169, 165, 160 | 175, 173, 176 | 22049303 |

| Worst window (goal: 300) | 85b82432 | 1e21cce1 |
|---|---|---|
| `single-faults.toml --scale 0.5` | 534, 406, 651 | 521, 352, 342 |
| `slow-standbys.toml --scale 0.25` | 656, 690, 590 | 301, 344, 311 |

#### A slow disk and saturated CPUs

| Case | Earlier build | Later build |
|---|---|---|
| `peak.toml` on one disk, p99 window in five alternating runs, each with a slow phase | 85b82432: 9.4, 7.2, 2.5, 10.0, 4.2 s | 362743e6: 3.9, 8.4, 11.0, 12.5, 8.6 s |
| An object host commits 30 MB/s with 15 syncs a second, for 12 s; one run | 11b3dc5f: grows to 5.8 s | 4b2b543b: 0.7 to 1.1 s |
| 61 processes on eight cores, with 60 busy loops for 18 s; one run | 4b2b543b: grows to 22.8 s | 914b183d: at most 10.1 s, and does not grow |

Each later build was measured before its rebase. At the peak the services write 340 MB/s and the standbys 370. The journal has the methods for [the disk](slow-disk.md) and [the CPUs](overload.md).

#### CPU time and compression

| Case | 85b82432 | Later build |
|---|---|---|
| Backup cores in `peak.toml` on one disk, alternating (goal: 2.3). The disk slowed in every run, which understates both | 5.2, 4.9, 5.7 | 362743e6: 4.3, 4.0, 4.1, 4.6 |
| The same on *tmpfs*, whose page allocation adds at least 0.5; one run, with a p99 window of 163 ms | | 2bd5c286: 5.6 |
| Percent of a core after five idle minutes (goal: 2); one run on a busy machine | | 1a14c1de: spare 1.0, following coordinator 4, agent 6, standby 13 |
| Link MB at a quarter of the peak with `format = "json"`; one run | 647 | 2bd5c286: 367 |
| Stored MB on a standby in that run | 617 | 2bd5c286: 372 |

The bytes of the peak need about 0.9 cores; most of the rest is [wake-ups and compilation](wake-ups.md). JSON frames are [within 1% of zstd level 1](compression.md#choosing-by-content).

### Without faults

| Run | Window p50 / p99 / max, ms | Reported age p99, ms | Backup cores | Largest backup process, MB |
|---|---|---|---|---|
| Goal | p99 160, max 250 | 200 | 4 | 1,000 |
| `peak.toml`, run 1 | 105 / 159 / 173 | 207 | 5.1 | 841 |
| Run 2 | 108 / 162 / 198 | 212 | 5.3 | 861 |
| Run 3 | 104 / 156 / 171 | 205 | 4.9 | 799 |
| Run 4, with twice the device latency of run 3 | 130 / 207 / 245 | 263 | 6.6 | 842 |
| `--epoch-interval 10ms` (goal: p99 70) | 60 / 87 / 144 | 135 | 8.0 | 804 |
| `many-streams.toml`, 1,120 streams | 111 / 172 / 218 | 226 | 5.8 | 793 |

A standby's heap is fixed, and its memory stayed under 900 MB in a run of 30 minutes. A stand-in reached 489 MB, and was still growing by 3.5 MB a minute.

#### Where the time goes

With 100 ms epochs and 40 ms one way, the p99 window cannot be below 139 ms. These times are from a [trace](segment-reuse.md) of
the peak's second half. Each stage ends when the slowest agent, or the second standby, has finished it.

| Stage | Estimated limit, ms | Median, ms | p90, ms |
|---|---|---|---|
| Commit the epoch and announce it: two fsyncs. It adds to the age, and only its jitter to the window | 0.6 | 5.0 | 7.8 |
| Place the marker | 0 | 1.6 | 4.0 |
| Journal it: one fsync | 0.3 | 1.6 | 4.3 |
| Read and compress the rest of the epoch | 0.3 | 1.9 | 3.3 |
| Encrypt, cross the link, decrypt | 41 | 41.5 | 42.7 |
| Forward, write and fsync on two standbys | 1 | 5.3 | 8.0 |
| Compare hashes, and persist the watermark on two | 0.4 | 2.2 | 3.4 |

The largest gap is the standbys' fsync. It takes 0.3 ms on the idle disk, but ten writers keep that disk 72% busy.

#### Where the cores go

| Work | Estimated from the bytes | Measured after 80 s of the peak |
|---|---|---|
| Agents: read, checksum, hash and compress 176 MB/s | 0.2 | 0.6 |
| Agents and spares: encrypt and send 120 MB/s, and control messages | 0.1 | 0.8 |
| Standbys: decrypt 360 MB/s, encrypt 240 MB/s, TCP | 0.4 | 1.2 |
| Standbys: checksum and write 360 MB/s | 0.2 | 0.4 |
| Standbys: protocol and status | 0 | 0.4 |
| Coordinators | 0 | 0.2 |
| Compilation | 0 | 0.1 |

The sum is 3.6 cores. The 40 s of `peak.toml` take more, because 20 JVMs are still compiling.

### Faults at the peak

The worst window of `single-faults.toml` was 922, 336 and 352 ms in three runs, and 334 ms on tmpfs. The goal is 500 ms.

![The loss window through seven single faults](plots/single-faults.png)

The table is from one run each, on tmpfs, of `single-faults`, `stragglers`, `standby-faults`, `standby-disks`, `standby-outages`, `clocks` and `stalls`.
All passed with `--strict`. On the disk, `stragglers.toml` missed recovery limits in both of two runs, and its last freshness window in one.

| Fault | Duration | Worst window, ms | From the fault until the window is normal, s |
|---|---|---|---|
| Coordinator killed | 3 s | 152 | 0 |
| Coordinator paused | 3 s | 332 | 0.2 |
| Service paused | up to 3 s | 156 to 172 | 0 |
| Service killed | up to 2 s | 162 to 201 | 0 |
| Source disk limited to 50 IOPS | 2 s | 213 | 0 |
| Agent killed | | 334 to 391 | 0.3 |
| Agent hung | | 595 | 0.6 |
| Source host cut off | 3 s | 3,138 to 3,545 | 3.6 to 3.8 |
| Source host delayed by 500 ms | 3 s | 2,059 | 3.6 |
| Source host without power | 2 s | 3,609 | 4.1 |
| Standby killed | 1 to 2 s | 285 to 293 | 0.2 |
| Standby paused | 2 to 3 s | 245 to 296 | 0 to 0.2 |
| Standby with a slow or full disk | 1.5 to 2 s | 262 to 298 | 0 to 0.2 |
| Standby partitioned | 2 s | 326 to 335 | 0.4 to 2.3 |
| Standby wiped | | 297 | 0.2 |
| Standby rolled back | | 282 | 0.2 |
| Wall clocks stepped by an hour | | under 250 | 0 |
| Two standbys paused | 1.5 s | 1,891 | 2.5 |
| Two standbys killed | 1.5 s | 3,339 | 4.3 |
| All standbys without power | 0.5 s | 3,406 | 4.2 |
| Link down | 3 s | 3,579 | 4.7 |
| All agents and spares killed | 2 s | 6,274 | 6.8 |

Status names a blocked host within 0.28 s.
At half the peak, the 105 coordinator failovers of `failovers-1.toml` to `failovers-3.toml` reached 382 ms (a build before 1.0.0).

No write waited on the backup in any of these runs. A draining backlog does compete with the services for the host's CPUs and disk, and
[raises their tail latency](kb58-draining-backlog.md).

### Bursts, outages and seeding

![The loss window through the burst](plots/burst.png)

| Workload | Worst window | Bandwidth bound | Link busy while behind | Link bytes for each payload byte |
|---|---|---|---|---|
| `burst.toml`, three runs | 25.8, 39.4, 26.4 s | 17.0 to 17.9 s | 93, 81, 92% | 1.002 to 1.005 |
| `burst.toml`, tmpfs, two runs | 19.0, 19.2 s | 17.8, 17.7 s | 99, 99% | 1.002, 1.002 |
| `burst-resets.toml`, tmpfs | 6.9 s | 5.3 s | 95% | 1.014 |
| `burst-peak.toml`, tmpfs | 780 ms | 300 ms | | 1.002 |
| `catch-up.toml`, tmpfs, after 30 s without a link | 30.6 s | 30.0 s | 94.6% | 1.006 |

These bounds assume that no byte is sent before its epoch opens. This release's `bench` reports a [lower one](bench-verdict.md#the-bandwidth-bound).

**On this disk, `burst.toml` misses its limits,** because the link idles during [the disk's slow phases](burst-page-cache.md).
On another machine the window reached 44 to 51 s. An agent's memory rises to about 550 MB with a backlog, whatever its size.

A source is seeded at 160 to 180 MB/s. `seeding.toml` is seeded 8 s after the backup starts, and `long-outage.toml` is back to normal 6 s
after an outage that has overflowed the sources' backlogs (both on tmpfs).

### Compaction

`bounded-disk.toml` ships 11 GB in 30 minutes to standbys with a limit of 1.5 GB. On one 8-core machine, their disk use stayed under
743 MB. The p99 window was 158 ms during compaction and 152 ms outside it.

| Live state | CPU seconds for each second of the peak | p99 window during / outside compaction, ms |
|---|---|---|
| Small | 0.71 to 0.79 | 180 / 174 at a third of the peak; **268 / 179** at 90% of it |
| Growing | 1.41 to 1.53 | 183 / 165 at a third of the peak |

The CPU times are three runs of `scripts/benchmark-base-builder small 4 DIR` (or `growing`). The windows are single runs of
`scripts/benchmark-compaction` on a busy machine. With a small live state, compaction keeps up with the peak on
[separate machines](#one-group-at-the-peak). A growing state was not run at the full peak. These runs rewrote every base, and were not repeated with
[layers](../docs/guides/retention.md#layers).

`growing-state.toml` at `--scale 0.07` ships 1.67 GB, 10.8 times a standby's limit of 154 MB, and [evicts layers](../docs/guides/archive.md#a-state-that-outgrows-the-standbys) to a directory. One run, with high CPU priority on a
machine with a load average of about 170, beside 45 s of the same load without expiry or an archive:

| | Growing, with eviction | Without expiry |
|---|---|---|
| Loss window, p99 / max | 165 / 275 ms | 162 / 194 ms |
| A standby's disk and memory | At most 129 MB and 968 MB, both level after 20 s | |
| A standby's device writes for each shipped byte | 2.64 | 1.21 |
| Layers of the receipts on a standby | 1.08 GB of copies, and no merge. 2% of the epochs were in a second layer, because the nodes had chosen different boundaries | |
| The archive | 2.07 GB, including the merged layers of rows and messages | |

Twelve holds of 32 MB of receipts that differ by 1% each take 1.12 times the receipts (`LayerCostTest`, one run).

### Commands

Seconds, from `scripts/benchmark-commands CUT_COUNT DIR`, one run each:

| Command | 1,000 cuts | 1,000,000 cuts |
|---|---|---|
| Start of three standbys, until they answer | 1.8 | 3.0 |
| `status` | 0.9 | 1.0 |
| `cuts list`, and with `--limit 10000` | 0.9, 1.0 | 1.1, 2.7 |
| `cuts show`, `hold` or `release` | 0.7 to 0.9 | 0.9 to 1.1 |

`verify`, `restore` and `dump` take 0.7 to 1.3 s for 1,000 cuts, and 2.7, 3.1 and 2.1 s for 200,000 (medians of three runs). On a busy machine, `init`,
`config check`, `wait`, `topology` and `reseed` took 1 to 2 s, and a `drill` of 10 MB 5.3 s. A client call takes 1 to 2.4 ms with 100 bytes,
a write of 100 kB 5.4 ms, and an insert on two shards 9 ms (`scripts/benchmark-commands live DIR`).

### Consistency against separate copies

| At the peak, after losing the region | Dangling references in three runs |
|---|---|
| Crosscut | 0, 0, 0 |
| Each service copied separately every 100 ms | 2,609; 2,078; 2,177 |
| Each service copied separately every 1 ms, on an uncongested link | 0, 0, 0 |

Separate copies dangle as soon as their lags differ by more than one write's latency. The command is in
[the journal](separate-copies.md).

## Separate machines and scaling

On virtual machines 80 ms apart, one replica group carries the peak. With release 1.0.0, 18 groups carried ten times the peak: 4.24 million writes a
second on 108 standby and source machines. The p99 reported age was 240 ms at the peak, 428 ms at three times, and 322, 404 and 1,205 ms
at ten times. No run had a violation of P1, P2, P3 or the honesty of the age.

**This release does not reach ten times the peak** if every client uses every source, because each write carries its [dependencies](../docs/design/guarantees.md#dependencies-of-a-write). With 45 sources and 27 standbys, the services
completed 58% of `scale-out.toml`, and the loss window was 5.3 / 7.7 / 8.0 s. At half of that load they completed 71%, with 0.45 / 1.9 / 2.1 s. Each is one run, on machines that lost up to 68% of their CPU time to the hypervisor.

**All other figures were measured for release 1.0.0,** except those of the [last section](#measuring-your-own-hosts), which are from a build between that and 2.0.0.

Two measures appear below, because the machines' clocks differ:

| Measure | Meaning |
|---|---|
| Reported age | What `status` prints: a proven upper bound, about 55 ms above the window |
| Window | The loss window of recorded writes, on one observer's clock. It is the midpoint of [bounds](what-the-checks-cover.md#time) that are 82 ms apart, so it assumes a symmetric link |

Times are in ms, as p50 / p99 / maximum. Each row is one run, with TLS and fsync. Figures marked † are from builds before 1.0.0. Only the single faults
were measured with that release's pacing of repair.

### Machines

Standbys and sources have 4 to 6 virtual cores, and loaders 5 to 8. TCP uses BBR, with an MTU of 60,000 unless stated.
The machines are noisy:

| Raw measurement | Range |
|---|---|
| One core, deflate | 23 to 68 MB/s |
| CPU time that the hypervisor withholds during a run | 0 to 46% |
| Disk, synced 1 MB writes | 360 to 2,060 MB/s |
| TCP between two standbys, each way at once | 9 to 311 MB/s, median 73 |

For the runs with several groups, the 13 slowest of 149 machines were left out.

**Give the standbys of a group a fast network.** While one is down, the other two exchange half of the group's bytes in each direction.
If they cannot, agents send each frame to both while the link has spare capacity. With 60 to 100 MB/s between two standbys, the window at
the peak exceeded 1 s in several runs without a fault.

### One group at the peak

The peak is 424,000 writes and 120 MB of compressed data a second, from six source hosts.

| Case | Window | Reported age |
|---|---|---|
| `scale-out.toml` before its faults | 109 / 184 / 279 | 162 / 240 / 333 |
| With constant compaction | 116 / 212 / 367 | 168 / 266 / 418 |
| `peak.toml`, run 1 † | 112 / 166 / 187 | 168 / 222 / 246 |
| Run 2 † | 121 / 262 / 425 | 176 / 319 / 481 |
| Run 3 † | 126 / 206 / 296 | 183 / 263 / 370 |
| 0.1% packet loss † | 126 / 356 / 631 | 178 / 408 / 683 |
| 10 ms epochs † | 63 / 111 / 201 | 114 / 164 / 278 |
| MTU 1,500, 40% of the peak † | 111 / 186 / 252 | 165 / 257 / 304 |
| The same with 0.1% packet loss † | 162 / 320 / 411 | 215 / 371 / 464 |

At an MTU of 1,500 with loss, plain sockets carried only 52 MB/s into a group. At the peak, agents, coordinators and standbys use about 4.5
cores together, and 6.1 with 10 ms epochs.

The compaction run is `bounded-disk.toml` at the peak for 100 s, with `retention_s = 8` and no disk limit. Each standby's data levelled off
at 2.4 to 3.9 GB, and the three used 5.4 cores.

#### Single faults

The worst window from each fault of `single-faults.toml` to the next, with three queue hosts. No check was violated.

| Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Leader killed | 215 | 231 | 214 |
| Leader paused | 390 | 304 | 372 |
| Standby paused | 493 | 440 | 389 |
| Another standby killed, 5 s later | 690 | 435 | 329 |
| Database paused | 299 | 333 | 246 |
| Queue killed | 206 | 179 | 319 |
| Agent killed | 469 | 485 | 361 |

Each of these standbys receives 240 MB/s from its peers over plain sockets, and repairs a pause of 3 s in 2.4 to 4.4 s. **If a second standby
fails before that, no cut is saved until the repair ends.** Other machines reached 1.7 to 3.2 s that way with an earlier pacing of repair, and 11 s while their network was too slow for the peak.

#### Bursts and outages

| Case | Result |
|---|---|
| `burst.toml` on 1,400 Mbit/s | Worst window 19.9, 20.4 and **22.8 s** in three runs: 1.06, 1.08 and 1.24 times the bandwidth bound. The link was 96 to 99% busy, with at most 1.005 bytes for each payload byte. In the worst run, forwarding between the standbys was slow. Agents reached 551 MB of memory and standbys 872 MB |
| The same with 0.1% packet loss † | 25.9 s |
| `burst-peak.toml`, uncapped link, 6 groups, 18 source hosts † | Window 159 / 739 / 882 at 259 MB/s |
| Link down for 30 s at half the peak, 1,400 Mbit/s | The age is under 1 s again 17.8 s after the link's return. That is 166 MB/s, or 95% of the 174 MB/s of plain sockets |
| All standbys killed for 4 s at the peak † | Worst window 6.6 s; under 1 s again 7.2 s after their restart |
| All agents and spares killed for 4 s at the peak † | 10.4 s; 8.9 s after their restart |

#### Highest load of one group

| Run † | Load up to which the window stayed under 1 s | Plain sockets with forwarding, on the same machines |
|---|---|---|
| 1 | 2.3 times the peak, 275 MB/s | 273 MB/s |
| 2 | 1.7 times the peak, 200 MB/s | 128 MB/s before the run, 264 after it |

The load rose steadily, so it stayed at that level for a few seconds only. The network between the standbys is the slowest resource.

#### Write latency

p50 / p99.9 / maximum of the recorded writes, in alternating runs †:

| Load | With backup | `--no-backup` |
|---|---|---|
| Peak | 8.9 / 28 / 36 | 9.0 / 30 / 46 |
| | 9.8 / 28 / 55 | 10.3 / 69 / 149 |
| | 10.8 / 42 / 53 | 9.6 / 30 / 53 |
| A tenth of the peak | 6.2 / 60 / 96 | 6.0 / 68 / 105 |
| | 5.0 / 59 / 94 | 4.7 / 52 / 99 |
| | 4.9 / 56 / 109 | 5.0 / 46 / 101 |

Runs differ by 10 ms or more at p99.9, in both directions. These machines cannot show whether backup adds less than 0.5 ms.

| Outage † | Before | During | While the backlog drains |
|---|---|---|---|
| Link down, at half the peak | 10.0 / 109 / 121 | 9.7 / 37 / 82 | 9.3 / 53 / 124 |
| Standbys down, at the peak | 9.3 / 38 / 65 | 8.9 / 24 / 33 | 8.9 / 51 / 100 |
| Agents down, at the peak | 9.3 / 38 / 65 | 8.7 / 56 / 68 | 9.4 / 128 / 273 |

Restarted agents compete with their service for CPU while they compile and catch up. Editing the configuration had no measurable effect on write latency.

### Several groups

Each run of `scale-out.toml` kills the leader, a standby of group 1 and one of group 2. Before that, the larger runs add a group
and move a queue host to it, which takes 9 to 12 s. The steady figures are from the 10 s before the first change, or 25 s with one group.

![The window and the reported age against the load](plots/scaling.png)

| Scale | Groups, sources, machines | Writes a second | Steady window | Steady p99 age | Worst window: new group and move | Leader killed | Standby killed | Backup cores |
|---|---|---|---|---|---|---|---|---|
| 1 | 1, 6, 15 | 424,000 | 109 / 184 / 279 | 240 | | 198 | 349 | 4.4 |
| 3 | 6, 18, 48 | 1,276,000 | 129 / 379 / 425 | 428 | 506 | 466 | 336 | 16.9 |
| 10 | 18, 54, 136 | 4,242,000 | 234 / **1,143** / **1,227** | 1,205 | 687 | 488 | 363 | 48.1 |
| 10 | 18, 54, 136 | 4,239,000 | 151 / 270 / 351 | 322 | 488 | 235 | 318 | 47.6 |
| 10 | 18, 54, 136 | 4,243,000 | 153 / 349 / 385 | 404 | 472 | 576 | 345 | 46.3 |

- A cut waits for the slowest of all sources and groups. In the first run at ten times, one standby lost 33% of its CPU time to the
  hypervisor and its group forwarded slowly. It was replaced before the other two. No latency check was violated.
- At ten times, 4,240,000 writes a second were offered to 1,120 streams. The worst loader's p99 latency was 0.7 to 9.7 s.
- Throughput per source or standby machine is 47,000, 35,000 and 39,000 writes a second, and per core of the backup 75,000 to 96,000.
  The larger runs put 60 to 67 MB/s on a group instead of 120.
- Leave the hosts some spare capacity. With 13 groups and 39 sources on the same number of cores, the p99 age was 455 to 890 ms,
  and one object host kept the window above 1 s in two of three runs †.

A restore from two standbys of each of 13 groups wrote 3.9 million records of 1,120 streams in 12.4 s, and passed the check †. It followed a run
at the single peak, because the observer's disk has no space for a run at ten times.

[plots/](plots) has these runs as CSV: `scaling.csv`, and the window over the workload's time in `hosts-*.csv`. `scripts/plot` renders them.

### Measuring your own hosts

Run [`bench` on them](../docs/guides/bench.md#separate-hosts). With the hosts file of that page on 17 machines, `single-faults.toml` at the peak passed with a window of 132 / 362 / 512
over all 24.7 million writes, in one complete run. In another, which was stopped during its restores, the age reached 2.2 s when the second standby was killed.

The figures in the other sections come from the harness of version 1.0.0, which checked about 900 writes a second and gave each
loader its own key spaces; `scale-out.toml` then had the peak's topology and was scaled.
