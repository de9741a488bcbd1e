# Known limits and missed targets

This list is for whoever continues. Delete each item when it is done. Repeat the [outside check](outside-check.md) and the
[100,000 seeds](simulation.md) after any change to the protocol, with a new range of seeds.

## Wrong answers and stops that remain

Fix these before any restructuring or speed work. [fault-tests.md](fault-tests.md) lists the faults that are fixed, with their tests.

| | Fault | Next step |
|---|---|---|
| 1 | A wait refuses a lost write, but flags no cut if it ends as `UNPROVEN` or `LOST`, or if the token precedes a reseed. A running client with that token does, except after a promotion | [client-evidence.md](client-evidence.md#what-remains) |
| 2 | An epoch gets a second record if all coordinators and the only agent that accepted it lose their disks, and the only standby that stores it is unreachable: a new incarnation waits for two standbys. `CoordinatorLogLossScenarioTest` reproduces it | Examine the effect on the cut's time and age, and start above a margin when a standby is missing ([test-changes.md](test-changes.md#a-record-that-every-disk-has-lost)) |

The outside check's [own changes](outside-check.md#the-latest-check) to the history checker have no second reader. The poms still say 1.0.0; raise the version before a release.
The last [outside check](outside-check.md#the-latest-check) names the commit that it covers.

## Limits and unexplained results

1. One standby with a capped network raises the window above 1 s: 4.7 s in `slow-standbys.toml` at a quarter of the peak, and 1.2 s in `SlowStandbyScenarioTest`.
2. A compromised agent can stop the backup with a forged topology. It cannot redefine a saved cut.
3. The statistical P5 checks fail now and then on noisy machines ([write-stall.md](write-stall.md), [outside-check.md](outside-check.md)). No direct wait was ever measured. Capture packets while standbys catch up, to explain [one write of 485 ms](outside-check.md#findings).
4. One run at a load average of 90 saved no cut for 19 s after a power loss ([unseen-workloads.md](unseen-workloads.md)). That file also lists misleading messages.
5. A congested network between standbys can look like a failure and start [direct frames](direct-frames.md), at up to 1.27 link bytes for each payload byte.
6. Emulated power loss never reaches a [reused log segment](segment-reuse.md). The simulation and real power loss do.
7. A stand-in's memory [was still rising](outside-check.md#thirty-minutes-with-a-disk-limit) after 30 minutes. Run it for hours, and try `TrimNativeHeapInterval` as for the other nodes.
8. `UnreadRepliesTest` timed out once on two cores at a load average of 100, and then passed 62 times.
9. A `restore` within 3 s after the standbys first receive a claim with a break [can miss its flag](unreported-breaks.md#what-remains). A service that loses both files of its epoch key verifies no token until its agent returns.
10. An agent whose disk hangs without an error keeps the writer's votes ([one-writer.md](one-writer.md#a-writer-whose-source-fails)). Every node needs each connector's jar, and shares
   Crosscut's library versions with it ([connector-api.md](connector-api.md)).
11. After a cancelled switchover, a source [stays sealed](connector-api.md#an-unseal-behind-a-failing-call) while one of its calls hangs, or while a restarted agent cannot inspect it.
12. A damaged fingerprint can flag cuts needlessly, and invented proofs can evict one that a wait has refused ([test-changes.md](test-changes.md#the-second-reading)).
13. A reader whose clock omits a pause of its host can count the report of a standby that lost its disk during that read ([stale-reports.md](stale-reports.md#the-choice)).
14. An empty replica group requests a new floor twice a second while another compacts, and the threshold of 4,096 deltas in the pacer is not measured ([compaction-pacing.md](compaction-pacing.md)).
15. The full peak takes [about 5% more CPU](module-layout.md#cost-of-the-whole-restructuring) than before the restructuring. It is not profiled.

## Speed

| Case | State |
|---|---|
| p99 window 160 ms | Met in two of four runs. The standbys' fsync is the largest gap |
| Age 200 ms; 70 ms with 10 ms epochs | 205 to 263; 87 |
| 4 cores | About 5 in `peak.toml`, and 3.6 once the JVMs are warm |
| `burst.toml` and `stragglers.toml` on one virtual disk | Miss their limits [when the disk slows](burst-page-cache.md); pass on tmpfs. The stand-ins write each small object twice, which is the next traffic to remove |
| `burst.toml` on real TCP | One of three runs reached 1.24 times the bound |
| `burst-resets.toml` | An agent's memory grew to 515 MB, against a limit of 458 |
| `slow-standbys.toml` | A capped standby raises the window to several seconds, against 1 s ([slow-receivers.md](slow-receivers.md)) |
| A second standby fails during the first one's repair | No cut until the repair ends |
| Catch-up at 95% of the link | 94.6 and 97.9% emulated; 95% on real TCP |
| Compaction adds at most 10% to the p99 | +3% in `bounded-disk.toml`; +25 to 50% near the peak on one disk ([compaction-throughput.md](compaction-throughput.md)) |
| Restore at 80% of a copy | 17 to 50% ([restore-at-20-gb.md](restore-at-20-gb.md)) |
| Ten times the peak | p99 age 322, 404 and 1,205 ms against 300 ([scale-out.md](scale-out.md)) |
| Write latency, 0.5 ms at p99.9 | Cannot be resolved on machines whose runs differ by 10 ms |
| All agents restarted | No cut for about 4 s after their start |
| Saturated CPUs | Start and recovery take tens of seconds ([overload.md](overload.md)) |

## Not run

The systemd units under real systemd; ARM64; a restore under real power loss; compaction of a growing state at the full peak;
the restores of `burst.toml` at full scale, for which the disk is too small; `bench` on separate hosts at ten times the peak or for over 85 s, and with a
host that returns after a power loss ([bench-on-hosts.md](bench-on-hosts.md#limits) has its limits).

The `baseline` tag does not travel with the repository; its commit is ae333a7.
