# Known limits and missed targets

This list is for whoever continues. Delete each item when it is done. Repeat the [outside check](outside-check.md) and the
[100,000 seeds](simulation.md) after any change to the protocol, with a new range of seeds.

## Open bugs

The README's [known issues](../README.md#known-issues) are the list, and `KnownIssuesTest` keeps it equal to the tests with `@KnownBug`. A fixed bug has a
file `kbNNN-*.md` here, or is in [flags-from-content.md](flags-from-content.md). The next free id is KB360.

No fix has been built for KB36, KB38, KB60, KB282 and KB340, or for the remainders of KB30, KB105, KB107 and KB180. These have no test:

- A divergence can flag a closed cut whose marker only the third standby had. Before `acknowledge`, a wait for an old token of a reseeded source flags closed cuts from the next untracked one (the rest of KB295).
- KB162 and KB271 remain for untracked writes, and KB255 for an image with memory under a waiver. docs/guarantees.md states them.
- KB238 and KB300 also remain in part for untracked writes, and no page states that.
- KB20's repeated pauses of several catalog standbys, and KB61's seeding after a full disk, were not examined, and no argument covers them.

Some code and comments for protocols 3 and 4 remain, such as in `CoordinatorLink`, `WatermarkReader` and the message classes.

The version is still 2.0.0, so a refused node reads "2.0.0 (protocol 3 to 4)" against "2.0.0 (protocol 5)". Raise it before the release.

## External services

In this order:

1. **Wrong answers.** PostgreSQL: commits that are lost under `synchronous_commit = off`, or by promoting the wrong quorum member before a marker passes the fork, flag nothing. S3: lost data is found only by the next
   listing; MinIO hides `a/b` from a seeding while `a` exists; on AWS, a multipart upload that completes during a seeding can precede its last dependencies. Kafka: transactions of clients before 4.0 can be partial (counted as untracked).
2. **One closure needs every source** ([closure-rounds.md](closure-rounds.md#not-solved)). While one fails or seeds, no log is released, and status blames the healthy sources with "no coordinator has announced epoch N".
   `TransferReader.readBatch` also loops while S3 hashes a large object, which delays closure rounds. Every seeding makes S3 list its whole bucket.
3. **Agents on several hosts** (rule 29). `MarkerEntry` is the same from any agent. Missing: resuming from the standbys' last marker without a journal, a policy in place of `CopyPolicy`, and takeover on missing progress.
4. **`wait`.** Each connector has a pure coverage function (`WalPosition`, `CutCoverage`, `S3Position`), and nothing calls it. Status lacks the age of all objects (`ItemCoverage`).
5. **`demo`, `bench` and `local up` with `--services real`.** The test servers are in main scope for them. MinIO refused a distributed set-up on loopback, so `S3Server` is one node.
6. **A new PostgreSQL base without a gap** ([postgres-expiry.md](postgres-expiry.md)) needs several bases in one generation. Standbys also never shrink a compacted topic.
7. **Latency.** The loss window and throughput are unmeasured. A closure step took 8 to 20 ms (Kafka) and 27 ms (S3) at p50, and the JDBC wrapper added up to 3.3 ms at p99, all on a loaded host. S3 ships nothing before its marker, and PostgreSQL little.
8. Every node has all connectors' jars on its class path. Snappy extracts its library into the temporary directory. `ArchitectureTest` does not see the connectors' modules.

Not tested: AWS, PgBouncer, PostgreSQL 16 and 17, brokers before 4.4, a run without root, and a false token on real servers. Nobody but their authors has tried to break the connectors.

## Checks that are weaker than they should be

| Ids | State |
|---|---|
| KB68 for standbys, KB72 | Lifted: the seeds inject undetectable standby rollbacks and wide log damage |
| None | `GroupImage.isFullAfterExpiry` accepts a reseed from 5/8 of a disk instead of 3/4. `PromiseChecker` exempts destroyed cuts below the floor. `promiseOfAnImageDoesNotCount…` runs without relays. No test checks that `TopologyClient` sends its topology epoch, or asserts `OVERLOADED` for transfers and waiting reads |
| None | The flag oracle has [blind spots](flag-oracle.md#what-it-cannot-see), and four replaced tests are [weaker](test-changes.md#rules-21-and-22). No seed replaces all three standbys. The marker witness has no mutant |
| None | **A second reader rejected** the oracle's exemption that the first cut after a move may count as untracked (`CutClosure`, `finishesMove`). Correct the count, or narrow and document it. Four more [gaps](test-changes-wrong-answers.md) were accepted |
| KB37 | `overlappingRestoresDoNotStopExpiry` now needs full standbys. `LostCopyFaults` also exempts consecutive destroyed cuts from the floor on |
| KB211 | `ScaleTest` applies its bound of 1.5 times only without dependencies, and 3 times with them |
| KB71, KB73, KB74, KB80 | Lifted; each has its file here |
| KB68 for sources, part of KB75 | Lifted: the seeds inject one unnoticed disk rollback of a source without an earlier loss, and excuse no `UNPROVEN` after a seeding. |
| KB70, KB75 to KB79, KB81 | Partly lifted. The seeds still avoid KB17 and KB22, and excuse KB61. The latency checks on real processes stay statistical, the workloads at the peak keep their schedules, and emulated power loss reaches no reused segment |

## Leads

None of these is reproduced on a quiet machine.

- **Replacements:** if one is abandoned after the new instance reached a single standby, which then fails, the other two may stay separated. Status names no ignored peer.
- **Expiry:** the content of a restored
  delta with 50,000 uploads is unchecked, and it copied 410 objects a second on a loaded machine.
- **Flags:** a copy with its original's host name, addresses and directory is dated like a
  rollback.
- **Client libraries (only read):** `StandbyPoller.sendBatch` leaks a request slot after an `OutOfMemoryError`. During `close`, `ServerSession.finishOpening` can run callbacks under the session's lock, so one that blocks could deadlock.
- **Failover:** most refusals before the fence leave `follow` stopped. If a connector's `createSource` fails, `promote --planned` names no source or remedy. After `recover`, a repeated `promote` can omit the cuts of a standby that has returned.
- **Sources and clients:** One start on a full disk failed with 319 KB free, and two waits after its reseed were refused for an unrecorded reason. A stand-in's memory [was still rising](outside-check.md#thirty-minutes-with-a-disk-limit) after 30 minutes.
- **Waits:** 37 waits were `UNPROVEN` after a link outage, a standby's rollback and full disks, perhaps because of KB241.
- **Damaged stand-ins:** neither status nor `reseed` [checks `state/damaged`](kb293-value-files-of-a-damaged-store.md).
- **Returning standbys:** one that returns between a promotion's fence and its commit may [still discard the dropped cuts](kb284-return-before-the-commit.md).
- **Tests:** the statistical P5 checks of `BenchTest` fail at load averages of about 80 and above ([write-stall.md](write-stall.md)). Emulated power loss never
  reaches a [reused log segment](segment-reuse.md).

## Speed

| Case | State |
|---|---|
| p99 window 160 ms | Met in two of four runs. The standbys' fsync is the largest gap |
| Age 200 ms; 70 ms with 10 ms epochs | 205 to 263; 87 |
| 4 cores | About 5 in `peak.toml`, and 3.6 once the JVMs are warm |
| `burst.toml` and `stragglers.toml` on one virtual disk | Miss their limits [when the disk slows](burst-page-cache.md); pass on tmpfs. The stand-ins write each small object twice, which is the next traffic to remove |
| `burst.toml` on real TCP | One of three runs reached 1.24 times the bound |
| `burst-resets.toml` | An agent's memory grew to 515 MB, against a limit of 458 |
| `slow-standbys.toml` | The start of a cap raises the window to 634 to 718 ms at a quarter of the peak, against a target of 300 ([KB56](kb56-slow-standby.md)) |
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
