# One benchmark runner for one host and many

2027-01-08. Runs on separate machines used a Python harness of 1,195 lines. It parsed workloads again, applied only `kill` and `pause`, took the first
process for `hottest`, and checked about 900 writes a second of 424,000. So the figures of one machine and of many had different meanings.
[The benchmark guide](../docs/guides/bench.md#separate-hosts) describes what replaced it.

## Decisions

None of the alternatives was built; their sizes are computed.

| Choice | Alternative | Why |
|---|---|---|
| Every host runs the whole schedule, and an operation on another host's process does nothing | The observer tells each host which fault to apply | That is a command channel. The emulated network also acts on the connecting side, so every host needs every partition anyway |
| The observer shares what a dynamic target depends on, when the fault is due | Each host asks for the status itself | Two hosts could see different leaders, and kill two or none. 100 hosts would also poll the standbys |
| Each history stays on its load host, which gets the markers and returns the oldest missing acknowledgement of each cut | Merge the histories on the observer | 65 s at ten times the peak are 275 million writes: 11 GB to send and hold, and ten minutes overflow the 31-bit write ids |
| The observer reads a restored cut once, and sends 20 bytes of each record to its writer's host | Each load host reads the restored services | That sends the whole cut across the link once for each load host |
| A key has a suffix for its load host, after the part that routes it | Separate key spaces, as the harness had | Those hid the skew: the busiest stream's share fell with the number of loaders |
| | Shared keys | The check of a restored key needs all writes to it in one history |
| A line through the best round trips, with a measured bound | Wall clocks | `step_clock` and the machines' own time service move them, and they give no bound |
| The hosts file names the hosts that may disappear | Every loss passes, or every loss fails | The first would hide a runner that crashed; the second would fail each run with a real power loss |

Every value is encoded and decoded in a local run too, so the local tests cover the encodings.

## Runs

Virtual machines as they came, 80 ms between the regions, an MTU of 60,000. Each row is one run; the window is p50 / p99 / maximum in ms. No finished run had a violation.

| Commit | Machines | Workload | Window | Clock bound | Notes |
|---|---|---|---|---|---|
| 559d3e92 | 6 | `mixed-traffic.toml` | 95 / 240 / 371 | 42 | Two load hosts, which also ran sources |
| 559d3e92 | 6 | `overlapping-faults.toml` | 217 / 18,149 / 18,949 | 42 | 19 faults applied, and the four of the link skipped; a break and a reseed |
| 559d3e92 | 6 | `peak.toml --scale 0.03` | 101 / 166 / 256 | 42 | A standby's machine was destroyed at 13 s. The report named it, and the restores passed |
| 559d3e92 | 17 | `single-faults.toml --scale 0.25` | 125 / 509 / 976 | 42 | The worst followed the second standby's kill; the first lost 20% of its CPU time to the hypervisor |
| 559d3e92 | 17 | `single-faults.toml` | No report | | Stopped in its last restore. Status showed an age of 2,199 ms after the second standby's kill, so it would probably have failed |
| Just before 6cfae489 | 103, of 1 or 2 cores | `scale-out.toml --scale 0.02`, with `add_group`, `move_source` and a pause | 146 / 513 / 752 | 96, by the first method | 13 groups, 40 sources, 20 load hosts; the observer used 1.0 core |
| a413592a | 17 | `single-faults.toml` | 132 / 362 / 512 | 42 | 424,000 writes a second; passed, and missed the target of 500 ms |

In the last run, the load hosts used 4.2 cores together and the observer 0.5, and no runner exceeded 2.3 GB before the checks. Checking 24.7 million writes in
629 cuts and four restores took under 10 s, and all 17 reports were identical.

### The recipe

| Machines | Cores | Region | Key of the hosts file |
|---|---|---|---|
| 1 | 6 | Standby | `observer` |
| 3 | 6 | Standby | `standbys` |
| 3 | 6 | Primary | `load` |
| 2, 3 and 2 | 4 | Primary | `database`, `queue` and `objects` |
| 3 | 2 | Primary | `coordinators` |

1. Build with `scripts/package`, and unpack the archive as `app`. Write `hosts.toml` beside it.
2. Run `app/crosscut bench --workload app/workloads/single-faults.toml --hosts hosts.toml --issue-certificates`, and delete `tls/authority.pem`. This also creates
   the start-up cache, which otherwise takes each machine 20 s.
3. Set a round trip of 80 ms between the regions, and copy the directory to every machine, with its modes and times.
4. On all machines at once, with `NAME` as each one's entry:

   ```sh
   app/crosscut bench --workload app/workloads/single-faults.toml --hosts hosts.toml --host NAME --dir /var/tmp/run --report report.json
   ```

5. Allow eight minutes, or two with `--no-restore`. The observer needs 11 GB of disk for the restore, and a standby 7 GB. The logs are in `/var/tmp/run/logs`.

For the 103 machines, `standbys` had 39 entries, `load` 20, `database` 12, `queue` 18 and `objects` 10, and the observer had 8 cores.

## Wrong guesses

- **The bound on the clocks.** I first took the worst of the best round trips in each 2 s, leaving out those above twice the median. That gave 42 ms on 6 and
  17 machines, but up to 116 ms on 103 small ones. A delayed window says nothing about the clock, so its neighbours now bound it, with 1,000 ppm of drift between them.
  That gave 42 ms on 17 machines; the 103 were not run again.
- **Saturation for each host.** Four hosts on one machine each saw idle cores. The stall check relaxes its limit on a saturated machine, so hosts with one boot id
  are now summed, as a local run's processes are.
- **The time of a run.** At the peak, the four restores of `single-faults.toml` take about five minutes on one host, and the load one. My time limit ended the first such run.

## Limits

- A load host's memory grows by about 70 bytes for each of its writes: 9 GB for ten minutes at 212,000 a second. The loss window alone could be computed in constant
  memory, but the check of restored content needs each write.
- The order of two writes from different load hosts is checked only against the markers, and a consumed topic cannot use more than one load host.
- With the observer, the loss window and the checks are lost. A second observer would double the polling of the standbys.
- The harness's `probe` is gone; `iperf3` and `fio` measure the raw network and disk.

## What the hosts exchange

No host accepts a command. Each derives its nodes, its share of the load and its faults from the two files and the seed. The hosts connect to
the observer over TLS with the operator's certificate, and the observer stops listening once all have joined.

| Data | Size |
|---|---|
| Readiness, the start time, progress, and clock samples | Ten round trips a second for each host |
| What a fault depends on: the leader, the writes of each stream, whether a node has rejoined | One value for each such fault, which delays it by up to one round trip |
| The markers of all cuts, to each load host | About 25 bytes for each stream and cut |
| Restored content, to the load host that wrote it | 20 bytes for each record |
| Fault times, resource samples, histograms, violations, and the report | Independent of the number of writes |
