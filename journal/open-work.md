# Known limits and missed targets

This list is for whoever continues. Delete each item when it is done. Repeat the [outside check](outside-check.md) and the
[100,000 seeds](simulation.md) after any change to the protocol, with a new range of seeds.

## Open bugs

The [known issues](../docs/known-issues.md) are the list, and `KnownIssuesTest` keeps it equal to the tests with `@KnownBug`. A fixed bug has a
file `kbNNN-*.md` here, or is in [flags-from-content.md](flags-from-content.md). [bug-states.md](bug-states.md) has the ids from KB1001 on. The next free id is KB2901.

No fix has been built for KB36, KB38, KB60 and KB282, or for the remainders of KB30, KB105, KB107 and KB180. These have no test:

- A divergence can flag a closed cut whose marker only the third standby had. Before `acknowledge`, a wait for an old token of a reseeded source flags closed cuts from the next untracked one (the rest of KB295).
- KB162 and KB271 remain for untracked writes. docs/design/guarantees.md states them.
- KB238 and KB300 also remain in part for untracked writes, and no page states that.
- KB11 and KB12 were closed by the report of untracked writes, not by a flag.
- No seed injects an overload, and none runs through the audit log.
- A standby without any key verifies no MAC. The key precedes the first cut, but no acknowledgement waits until it is stored.
- KB20's repeated pauses of several catalog standbys, and KB61's seeding after a full disk, were not examined, and no argument covers them.

## Next

1. Two bugs that fixes have caused: [KB2661](kb2661-old-disks-pass-for-a-deletion.md), a wrong answer, and [KB2806](kb2732-reused-postgres-timeline.md), a false loss. Then the other open and partly fixed bugs of [bug-states.md](bug-states.md).
   Fixes are left to try for KB400 and KB2563 (a consumer's leader epoch), KB1010 on S3, KB1018, KB1311 and KB284. Those under "Without a test" in the known issues need expected-failure tests.
2. The leads of the `promises-*.md` and `retest-*.md` files. Many fixes were only read by their second tester; each file says which. KB2843, KB2844 and the automatic commits of KB2841 had none.
   KB18's `ChainRepairer` never acted in five runs on real processes, for an unknown reason.
3. [limits-of-real-services.md](limits-of-real-services.md) has the missed targets. The fixes of KB2421 and KB2422 have not run at that size, and the cost of PostgreSQL's search for new sequences is unmeasured.
   The [checks under faults](promises-under-overload.md) ran at about 2,000 requests a second. KB2461, KB2462, KB2401, KB31, KB37, KB60, KB105 and KB501 had no further attempt.
4. No stored fixture has cuts of real services from 8636c883. Its markers were undecodable for some time (KB2331), and only their bytes are pinned now.
5. The round trips have run 2,016 new seeds for S3, 750 for Kafka and 140 for PostgreSQL, against a target of 1,000 each. S3's has no multipart uploads, and Kafka's no deletions or compacted copies.
6. The forks of `external` share one loopback address, which [can let two MinIOs share a port](intermittent-tests.md#complete-runs).

## Access

Not built: encryption of the standbys' data, TLS and authentication for metrics and the dashboard, signed drill reports, and a dashboard with followers, the archive and untracked writes.
The audit log omits `restore --archive`, `adopt`, certificates and the end of a restore. No test asserts its entries for a rewind, rebuild, `recover`, or changes of the topology, retention or archive.
A restore key can end other readers' leases, and after a fleet's promotion every role can read that timeline's epoch key.

## External services

In this order:

1. **Wrong answers:** KB363, and the rest of KB400 and KB1014.
   A wait relies on clocks within 5 s after a loss. No cluster test waits for a lost Kafka record.
2. **KB541 first:** one stall without an end, whose logs were not kept; four further runs did not repeat it. The takeover's excuses in `ProgressMonitor` and the S3 agent's shorter Kafka timeouts are the newest code on that path.
   **Freshness through faults** ([real-services-faults.md](real-services-faults.md), [final-measurements.md](final-measurements.md)): the target of 500 ms beyond a service's outage is missed. Beside a throttled broker a closure takes 3 to 5 periods,
   so closures would have to overlap. Page images saturate the scaled link after a PostgreSQL promotion. No test covers rule 12 without a check of each reported marker ([test-changes-final.md](test-changes-final.md)).
3. Runs of earlier builds on overloaded machines had understated ages and write stalls. They were attributed to two later fixes and to the load, but not replayed. Real servers bypass the emulated disk, clock and network.
   No test has a silent journal broker for the S3 agent, or the Kafka cursor's pause.
4. **A new PostgreSQL base** ([postgres-expiry.md](postgres-expiry.md)) crosses the link, starts again after a takeover, and reports a failure only in the log. Its link bytes and its effect on the window are unmeasured, and neither
   `EndObserver` nor `StagedUploads` runs in the simulator.
5. **Takeover** ([takeover.md](takeover.md)) is timed only in the simulator, and saturated CPUs still cause one (KB366). The closure that ends a gap blocks the other sources, a lost writer repeats its seeding, and every seeding makes S3 list its whole bucket.
   By reading, two agents can hash one marker differently if one lacks the next epoch's record, which causes a reseed. `MarkerFollower.continuesJournal` has no mutant, and no test has a lost write during a long absence.
6. **No failover onto hosts,** and no warm copy of Kafka or S3: the connectors lack `PlacementSupport`, and `HostNodes` starts only `crosscut` nodes. `init` writes only stand-in tables. A drill does not read back what it loads.
7. The comparisons with streaming replication, a Kafka mirror, rclone and pgBackRest have not run.
8. Every node has all connectors' jars on its class path. `ArchitectureTest` does not see the connectors' modules. The Python package has no asyncio wrappers or wait client.

Kafka producers of transaction version 1 that always commit again within a round delay the cuts. Not tested: AWS, a failover behind PgBouncer, PostgreSQL 16 and 17, and brokers before 4.4.

## Failover

- [Speed](failover-speed.md): `promote` took 3.1 to 4.7 s against 3, and the first cut 2.2 to 9.3 s more against 5, on a loaded machine. A failback copies all data, and promoted agents seed it again. A rewind restores cold (rule 31's checkpoints are not built).
- A promotion reads each host's whole copy ([KB2104](kb2104-damaged-host-copy.md)), and has not been timed since. A host serves no metrics. One that is lost after the placement is final needs a new timeline. After a promotion, an edit goes into two files on each host.
- A held cut that only the archive has cannot be promoted. An unacknowledged break after a rewind's cut flags the new timeline too.
- The list of dependents is a superset, and lacks PostgreSQL's writes. A partial restore of a shard reads all database sources, and a key prefix takes no queue, S3 or PostgreSQL source.
- A follower is listed only from its first applied cut. A shared region is inferred from a round trip under 4 ms.
- Not tested: a rewind to a flagged cut or in the seeds; an undone rewind on real processes; a rebuild in the simulation, after a kill or with `--cut`; a partial restore after a kill or on real servers; the limit of 256 followers.
  The simulation of rule 30 commits its promotions without the fence. Only `RunbookTest` fails back, and it is skipped without user namespaces.

## History

In this order:

1. KB501, and one [run with PostgreSQL and evicted layers](final-check.md) that left 200 MB standbys full for 180 s without a known cause. With Object Lock, a hold locks whole segments until its end (`CutLocks.listPackEnds`), which costs space.
2. **[Evicted layers](layer-eviction.md)** are never merged, so a restore replays their garbage. A seeding, and so a backup after a promotion, needs room for the whole source. They are not tested on S3 or real servers, or with a fleet's
   failover, a rebuild or a rewind. The real trigger and the fix of the compaction's reserve have only the benchmark.
3. **No disk budgeting has been deleted.** Without an archive a merge needs room for the source's live data, so KB37, KB105 and KB107 remain. The standbys' own readers do not use `HistoryReader`.
4. "Written at most twice" failed for 2% of the epochs, because nodes chose different boundaries (rule 32). Device writes were 2.6 times the shipped bytes. A growing state has run at 7% of the peak.
5. The archive's index is rewritten whole, and at the peak would reach its limit of 256 MB within two years. Three uploads run at once. Extending locks blocks new deltas. Merged layers repeat their deltas.
6. With 30 million archived cuts, the standbys held only 20,000. Not tested: AWS, NFS, and archiving beside the peak's load. One outside check had 3 outdated ages in 10,194, probably from a starved `status`.

## Checks that are weaker than they should be

| Ids | State |
|---|---|
| KB68 for standbys, KB72 | Lifted: the seeds inject undetectable standby rollbacks and wide log damage |
| None | `GroupImage.isFullAfterExpiry` accepts a reseed from 5/8 of a disk instead of 3/4. `PromiseChecker` exempts destroyed cuts below the floor. `promiseOfAnImageDoesNotCount…` runs without relays. No test checks that `TopologyClient` sends its topology epoch, or asserts `OVERLOADED` for transfers and waiting reads |
| None | The flag oracle has [blind spots](flag-oracle.md#what-it-cannot-see), and four replaced tests are [weaker](test-changes.md#rules-21-and-22). No seed replaces all three standbys. The marker witness has no mutant |
| None | [Several tests](test-changes-speed.md) became weaker with the speed work |
| None | Second readers accepted [four gaps](test-changes-wrong-answers.md), and found [several weaker checks](test-changes-features.md) |
| KB37 | `overlappingRestoresDoNotStopExpiry` now needs full standbys. `LostCopyFaults` also exempts consecutive destroyed cuts from the floor on |
| KB211 | `ScaleTest` applies its bound of 1.5 times only without dependencies, and 3 times with them |
| KB71, KB73, KB74, KB80 | Lifted; each has its file here |
| KB68 for sources, part of KB75 | Lifted: the seeds inject one unnoticed disk rollback of a source without an earlier loss, and excuse no `UNPROVEN` after a seeding. |
| KB70, KB75 to KB79, KB81 | Partly lifted. The seeds still avoid KB17 and KB22, and excuse KB61. The latency checks on real processes stay statistical, the workloads at the peak keep their schedules, and emulated power loss reaches no reused segment |

With the workload of `TightDiskScenarioTest` 10 s longer, a standby became full in two of six seeds; nobody examined that.
After a change of the schedules, copy the catching seeds from `target/test-logs/mutants.log` into the mutants' `First seed:` lines.
The set-up of `reseedsWhenThePreviousGroupLosesABaseThatTheNewGroupNeeds` depends on the floor's last step. No test forces the prepared rows that a rewind lists. No long range of seeds has run with layers, takeover or the archive.

## Leads

None of these is reproduced on a quiet machine.

- **Elections:** while the measured latency stays at 2 s, `RaftTiming` waits 10 to 45 s for an election. That may be why `FleetFailoverTest` [had no catalog leader](test-command.md#eight-cores) on starved cores.
- **Replacements:** if one is abandoned after the new instance reached a single standby, which then fails, the other two may stay separated. Status names no ignored peer.
- **Expiry:** the content of a restored
  delta with 50,000 uploads is unchecked, and it copied 410 objects a second on a loaded machine.
- **Flags:** a copy with its original's host name, addresses and directory is dated like a
  rollback.
- **Failover:** most refusals before the fence leave `follow` stopped. If a connector's `createSource` fails, `promote --planned` names no source or remedy. After `recover`, a repeated `promote` can omit the cuts of a standby that has returned.
- **Sources and clients:** One start on a full disk failed with 319 KB free, and two waits after its reseed were refused for an unrecorded reason. A stand-in's memory [was still rising](outside-check.md#thirty-minutes-with-a-disk-limit) after 30 minutes.
- **Waits:** 37 waits were `UNPROVEN` after a link outage, a standby's rollback and full disks, perhaps because of KB241.
- **Damaged stand-ins:** neither status nor `reseed` [checks `state/damaged`](kb293-value-files-of-a-damaged-store.md).
- **Returning standbys:** one that returns between a promotion's fence and its commit may [still discard the dropped cuts](kb284-return-before-the-commit.md).
- **The demo** sizes its load by the cores, not by the free ones. At a load average of 88 it completed 95% of its writes, and failed.
- **Tests:** the statistical P5 checks of `BenchTest` fail at load averages of about 80 and above ([write-stall.md](write-stall.md)). Emulated power loss never
  reaches a [reused log segment](segment-reuse.md).

## Speed

| Case | State |
|---|---|
| p99 window 160 ms on one disk | Seconds, whenever [the disk slows](slow-disk.md). The stand-ins write each byte 1.9 times; [compressed logs](log-compression.patch) save 18%. The third copy's pause has not run on real processes with faults |
| The new [send path](send-path.md) | Halves the worst window of `slow-standbys.toml` on one machine, to 301 to 344 ms against a target of 300. On noisy separate machines [its tail may be worse](where-the-time-goes.md). It has 86 constants, against 30. `burst.toml` has not run with it at full scale or on real TCP |
| Worst window of `single-faults.toml`, 300 ms | 342 to 521 ms, from a killed agent |
| Age 200 ms; 70 ms with 10 ms epochs | 205 to 263; 87 |
| 2.3 cores; 2% of one when idle | 4.8 to 5.0 while the backup keeps up; up to 13% ([wake-ups.md](wake-ups.md)) |
| `burst.toml` and `stragglers.toml` on one virtual disk | Miss their limits [when the disk slows](burst-page-cache.md); pass on tmpfs. The stand-ins write each small object twice, which is the next traffic to remove |
| `burst.toml` on real TCP | One of three runs reached 1.24 times the bound |
| `burst-resets.toml` | An agent's memory grew to 515 MB, against a limit of 458 |
| A second standby fails during the first one's repair | No cut until the repair ends |
| Catch-up at 95% of the link | 94.6 and 97.9% emulated; 95% on real TCP |
| Compaction adds at most 10% to the p99 | +3% in `bounded-disk.toml`; +25 to 50% near the peak on one disk ([compaction-throughput.md](compaction-throughput.md)) |
| Restore at 80% of a copy | 17 to 50% ([restore-at-20-gb.md](restore-at-20-gb.md)) |
| Ten times the peak | Not carried: p99 window 7.7 s, with 58% of the writes. The services spend half of their time on [dependencies](kb211-dependency-traffic.md) |
| One group at 1 GB/s; 5,000 streams on 500 sources | Not run |
| Write latency, 0.5 ms at p99.9 | Cannot be resolved on machines whose runs differ by 10 ms |
| All agents restarted | A worst window of about 4.5 s, against 1.5; the same for all standbys |
| Saturated CPUs | The window reaches 10 s with 61 processes ([overload.md](overload.md)). Not run with 90, and the recovery is unmeasured |

## Not run

The systemd units under real systemd; ARM64; a restore under real power loss; compaction of a growing state at the full peak;
the restores of `burst.toml` at full scale, for which the disk is too small; `bench` on separate hosts at ten times the peak or for over 85 s, and with a
host that returns after a power loss ([bench-on-hosts.md](bench-on-hosts.md#limits) has its limits).

The `baseline` tag does not travel with the repository; its commit is ae333a7.
