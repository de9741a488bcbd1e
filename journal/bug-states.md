# States of the bugs from KB1001 on

The state of each id at ae5572e2. KB1001 to KB1955 were listed for 8636c883, and the ids from KB2101 on were found later.
A model compiled this from the code, the fixes' journal files and the reports of their authors and testers. The
[known issues](../docs/known-issues.md) describe what still affects users.

| Evidence | Meaning |
|---|---|
| run | The finder's script ran on real processes, on the fixed code or, for an open bug, on recent code. Most such fixes also have a test |
| test | A repository test covers it. No run of a script is recorded, or the script passed before the fix too |
| reading | Only the code or the records were read |

Runs and test results are those that the authors and testers reported, except the runs of KB1156, KB1157, KB1158, KB1509,
KB2301, KB2302, KB2303 and KB2304 on f41519da, and of KB1152, KB1153, KB1154, KB1503 and KB1605 on 676605e9, which were made once
each for this list. The scripts of KB1211, KB1303, KB1305, KB1306 and KB1506 ran with changes that their journal files describe.
For a partly fixed bug, the evidence concerns the fix; its remainder is from reading, unless it has an id of its own.

## Fixed

| Ids | Evidence | Fix |
|---|---|---|
| KB1002 | test | 0fdc8bd0: a cut waits until a producer of version 1 is not committing. `KafkaFailoverTest.transactionsOfVersion1AreWholeOrDelayTheCut` |
| KB1003 | test | 0fdc8bd0: the first marker follows the snapshot's last page. `S3SourceTest.firstMarkerFollowsTheSnapshotAndHasTheIntentsOfItsUploads`; not on AWS |
| KB1012, KB1055 | test | [kb1012-untracked-cut-after-move](kb1012-untracked-cut-after-move.md) |
| KB1013 | test | 0fdc8bd0: a position names its server's run ([postgres-lost-commits](postgres-lost-commits.md)). `HistoryLossTest.asynchronousCommitThatACrashLostIsMissing` |
| KB1015 | test | 0fdc8bd0: each marker checks the cut's newest version. [kb1402-s3-seeding-accepts-loss](kb1402-s3-seeding-accepts-loss.md) |
| KB1016 | test | 0fdc8bd0: status names the source that the closure awaits. `StatusBuilderTest.namesOnlyTheExternalSourceThatTheClosureWaitsFor` |
| KB1025 | run | [New base backups](postgres-expiry.md), and [kb1025-compacted-kafka-topics](kb1025-compacted-kafka-topics.md) |
| KB1032 | test | 0fdc8bd0: [takeover](takeover.md). `ExternalSimulationTest.losesAtMost500MsWithTheHostOfAWriter` |
| KB1034, KB2441, KB2442 | test | Snappy loads from the installation; [kafka-read-path](kafka-read-path.md) |
| KB1037 | reading | 0fdc8bd0: the version is 3.0.0 |
| KB1043, KB1061 | reading | The [security guide](../docs/guides/security.md#postgresql-kafka-and-s3), and three journal files |
| KB1054, KB1804, KB1854 | test | XXHASH only against a stub; [s3-at-the-peak](s3-at-the-peak.md) |
| KB1064 | test | [kb1064-client-locks-and-slots](kb1064-client-locks-and-slots.md); its second part has no test |
| KB1103 | test | [kb1103-gap-read-restarted](kb1103-gap-read-restarted.md). The test covers one class, and the script's pass depends on the machine's speed |
| KB1154 | run | [kb1154-failed-open-kept-the-lock](kb1154-failed-open-kept-the-lock.md) |
| KB1156 | run | [kb1156-table-errors-without-a-line](kb1156-table-errors-without-a-line.md) |
| KB1157 | run | [kb1157-truncated-object](kb1157-truncated-object.md) |
| KB1158 | run | [kb1158-last-prepare-not-counted](kb1158-last-prepare-not-counted.md) |
| KB1201 | run | [kb1201-cloned-shards](kb1201-cloned-shards.md); needs the present wrappers |
| KB1202, KB1211, KB2302, KB2304 | run | [kb1205-postgres-runs-and-seedings](kb1205-postgres-runs-and-seedings.md). The last two can flag cuts until one further `acknowledge` |
| KB1204, KB1208, KB1708 | run | [kb1204-postgres-settings](kb1204-postgres-settings.md) |
| KB1205 | test | [kb1205-postgres-runs-and-seedings](kb1205-postgres-runs-and-seedings.md) |
| KB1206, KB1502 | run | [kb1502-damaged-postgres-copy](kb1502-damaged-postgres-copy.md) |
| KB1207, KB1505, KB1508 | run | [kb1207-seeding-backoff](kb1207-seeding-backoff.md), [kb1508-postgres-production-load](kb1508-postgres-production-load.md) |
| KB1209, KB1214, KB2201, KB2208, KB2209 | run | [kb1213-jdbc-equivalence](kb1213-jdbc-equivalence.md) |
| KB1210, KB1506 | run | 0fdc8bd0: the agent's journal is only a cache. [kb1506-lost-agent-directory](kb1506-lost-agent-directory.md); one script needed an edit of its set-up |
| KB1212, KB1213 | test | [kb1213-sql-scripts](kb1213-sql-scripts.md) |
| KB1215, KB2566 | test | [kb1215-settings-after-start](kb1215-settings-after-start.md), [kb2566-spare-keeps-old-files](kb2566-spare-keeps-old-files.md) |
| KB1301 | run | [kb1301-kafka-restored-settings](kb1301-kafka-restored-settings.md) |
| KB1304, KB1602 | run | 0fdc8bd0: `TransferReader` no longer verifies an external marker again. No repository test |
| KB1306, KB1308, KB2210 | run | [kb1306-kafka-wrapper-gaps](kb1306-kafka-wrapper-gaps.md) |
| KB1309 | run | [kb1309-occupied-kafka-destination](kb1309-occupied-kafka-destination.md) |
| KB1310 | run | [kb1310-unreplicated-offsets-topic](kb1310-unreplicated-offsets-topic.md). `doctor` warns; cuts still need that topic |
| KB1312, KB1601 | run | [kb1601-kafka-marker-limits](kb1601-kafka-marker-limits.md) |
| KB1401, KB1410 | run | [kb1401-s3-false-losses](kb1401-s3-false-losses.md) |
| KB1405 | run | [kb1405-unversioned-overwrites](kb1405-unversioned-overwrites.md). Excluded prefixes are refused |
| KB1406, KB1409 | run | [kb1409-s3-replies-without-a-version](kb1409-s3-replies-without-a-version.md); needs the present wrappers |
| KB1407, KB1507 | run | [kb1407-stalled-closures](kb1407-stalled-closures.md) |
| KB1408 | run | [kb1408-s3-throttling](kb1408-s3-throttling.md) |
| KB1501 | run | [kb1501-refused-topology-committed](kb1501-refused-topology-committed.md) |
| KB1503, KB1504, KB2202 | run | [kb2202-postgres-drill-and-doctor](kb2202-postgres-drill-and-doctor.md) |
| KB1509 | run | 0fdc8bd0: `identity` has a newer format version, which 2.0.0 refuses. `scripts/check-upgrade` checks it |
| KB1510 | run | [kb1510-marker-time](kb1510-marker-time.md) |
| KB1603 | test | [kb1603-seeding-large-records](kb1603-seeding-large-records.md). The script also passed without the fix |
| KB1604 | run | [kb1604-marker-backlog-heap](kb1604-marker-backlog-heap.md) |
| KB1605 | run | [s3-at-the-peak](s3-at-the-peak.md) |
| KB1606 | run | [kb1606-kafka-backlog-fetches](kb1606-kafka-backlog-fetches.md). |
| KB1701, KB1704 | run | [kb1701-s3-unrestorable-cuts](kb1701-s3-unrestorable-cuts.md) |
| KB1702, KB1705 | test | [kb1702-unusual-kafka-content](kb1702-unusual-kafka-content.md) |
| KB1703 | run | [kb1702-unusual-kafka-content](kb1702-unusual-kafka-content.md) |
| KB1709 | test | [kb1204-postgres-settings](kb1204-postgres-settings.md) |
| KB1801 | test | [kb1301-kafka-restored-settings](kb1301-kafka-restored-settings.md) |
| KB1803 | test | [kb1309-occupied-kafka-destination](kb1309-occupied-kafka-destination.md) |
| KB1805, KB1807 | test | [kb1805-kafka-fetch-answers](kb1805-kafka-fetch-answers.md); no tiered storage was run |
| KB1808 | test | [kb1508-postgres-production-load](kb1508-postgres-production-load.md); the test is skipped before PostgreSQL 17, and has run on 18 |
| KB1851 | test | [kb1306-kafka-wrapper-gaps](kb1306-kafka-wrapper-gaps.md) |
| KB1852 | test | [kb1852-own-lock-released](kb1852-own-lock-released.md) |
| KB1856 | test | [kb1856-unwritten-witness](kb1856-unwritten-witness.md) |
| KB1902, KB1903 | test | [kb1901-dashboard](kb1901-dashboard.md) |
| KB1952, KB1954 | test | 0fdc8bd0; the tests that force them are in [kb1302-deposed-kafka-leader](kb1302-deposed-kafka-leader.md) |
| KB1953 | test | [kb1953-listing-during-deletion](kb1953-listing-during-deletion.md) |
| KB1955 | reading | 0fdc8bd0: `WriteList` lists prepared rows, which no test forces |
| KB2101, KB2521 | test | An outdated rebuilt directory stays diverged; recoveries have ids |
| KB2102 | test | [kb2102-diverged-database-commits](kb2102-diverged-database-commits.md) |
| KB2103 | run | [kb2103-diverged-agent-blocks-rebuild](kb2103-diverged-agent-blocks-rebuild.md) |
| KB2104 | run | [kb2104-damaged-host-copy](kb2104-damaged-host-copy.md) |
| KB2105 | run | [kb2105-dependents-across-logs](kb2105-dependents-across-logs.md) |
| KB2106 | run | [kb2106-resend-after-a-rebuild](kb2106-resend-after-a-rebuild.md) |
| KB2151, KB2153, KB2157 | run | [kb2151-object-locks](kb2151-object-locks.md) |
| KB2152 | run | [kb2152-full-archive](kb2152-full-archive.md) |
| KB2154 | run | [kb2154-break-hold-terms](kb2154-break-hold-terms.md) |
| KB2155 | run | [kb2155-damaged-segment-base](kb2155-damaged-segment-base.md) |
| KB2156 | run | [kb2156-dry-run-evicted-layers](kb2156-dry-run-evicted-layers.md) |
| KB2203, KB2206 | run | [kb2203-postgres-commit-beyond-the-end](kb2203-postgres-commit-beyond-the-end.md). The second script passed 7 of 8 runs; one hung before its first cut, for an unknown reason |
| KB2204 | run | [kb2204-imported-token-time](kb2204-imported-token-time.md) |
| KB2205, KB2207 | run | [kb1508-postgres-production-load](kb1508-postgres-production-load.md). The takeover waits for the 5 s sender timeout |
| KB2301 | run | [kb2301-held-cursor](kb2301-held-cursor.md) |
| KB2331 | run | [kb2331-kafka-marker-version](kb2331-kafka-marker-version.md), [kb2331-s3-released-markers](kb2331-s3-released-markers.md) |
| KB2332 | run | [kb2332-consumed-tokens](kb2332-consumed-tokens.md) |
| KB2361 | run | [kb1152-promotion-dropped-by-recover](kb1152-promotion-dropped-by-recover.md) |
| KB2362, KB2363 | run | A rebuild fences open transfers; recoveries have ids |
| KB2422 | test | [kb2422-takeovers-in-a-backlog](kb2422-takeovers-in-a-backlog.md); only in the simulator |
| KB2481 | run | [kb2481-s3-backlog-one-delta-at-a-time](kb2481-s3-backlog-one-delta-at-a-time.md) |
| KB2501, KB2502, KB2503 | run | [wrapper-speed](wrapper-speed.md), [postgres-backlog](postgres-backlog.md) |
| KB2522 | run | [kb2522-dropped-switchover-seals](kb2522-dropped-switchover-seals.md), which has a limit |
| KB2561, KB2565 | test | [kb2565-estimated-sequences](kb2565-estimated-sequences.md) |
| KB2562, KB2569 | test | [kb2562-signed-accept-encoding](kb2562-signed-accept-encoding.md), [kb2569-ports-in-the-ephemeral-range](kb2569-ports-in-the-ephemeral-range.md) |
| KB2564 | test | [kb1001-hidden-keys](kb1001-hidden-keys.md) |
| KB2568 | test | [kb2568-raft-log-start-moves-backwards](kb2568-raft-log-start-moves-backwards.md) |
| KB2601 | test | [kb2601-unreadable-delta-shortens-a-list](kb2601-unreadable-delta-shortens-a-list.md) |
| KB2621 | test | [kb2621-election-timer-outlasts-overload](kb2621-election-timer-outlasts-overload.md) |
| KB2641, KB2642, KB2643 | test | [kb2641-postgres-round-trip](kb2641-postgres-round-trip.md); CI does not run the seeds of the first two |
| KB2702 | run | [kb2702-many-metadata-keys](kb2702-many-metadata-keys.md) |
| KB2703 | test | [kb2703-unreadable-restored-sequence](kb2703-unreadable-restored-sequence.md) |
| KB2704, KB2805 | run | [kb2703-unreadable-restored-sequence](kb2703-unreadable-restored-sequence.md) |
| KB2705, KB2761 | run | [kb2761-large-compressed-kafka-record](kb2761-large-compressed-kafka-record.md); one bug, found twice |
| KB2706 | run | [kb2706-autosave-undoes-abort](kb2706-autosave-undoes-abort.md) |
| KB2732, KB2733, KB2735, KB2804 | run | [kb2732-reused-postgres-timeline](kb2732-reused-postgres-timeline.md); the third causes KB2806 |
| KB2762 | run | [kb2762-leaderless-transaction-coordinator](kb2762-leaderless-transaction-coordinator.md) |
| KB2801, KB2803 | run | [kb2801-wrapper-regressions](kb2801-wrapper-regressions.md) |
| KB2843 | test | [kb2843-quadratic-s3-backlog](kb2843-quadratic-s3-backlog.md) |
| KB2844 | test | [kb2661-old-disks-pass-for-a-deletion](kb2661-old-disks-pass-for-a-deletion.md) |

## Partly fixed

| Ids | Evidence | Fix | What remains |
|---|---|---|---|
| KB1001 | test | [kb1001-hidden-keys](kb1001-hidden-keys.md) | KB363; a takeover |
| KB1004 | test | 0fdc8bd0: status has the second age (`ApplicationTest`) | An unwrapped object still waits for a listing |
| KB1005 | test | [kb1005-scripts-and-procedures](kb1005-scripts-and-procedures.md), [kb1005-s3-large-listings](kb1005-s3-large-listings.md) | Concurrent DDL, procedures that commit, a script's later transactions, listings of over 32,000 old versions, and tokens over 64 KiB are untracked |
| KB1006 | test | [kb1006-s3-untracked-versions](kb1006-s3-untracked-versions.md) | An intent without a result, which is argued to be unfixable |
| KB1010 | run | [kb1010-deleted-kafka-topic](kb1010-deleted-kafka-topic.md) | An S3 deletion by version id, for which there is [a design](kb1010-deletions-by-version-id.md) |
| KB1011 | test | A new agent reads 4 MiB of earlier tokens | Commits without row changes, in its first cut |
| KB1014 | test | [kb1014-unknown-replica](kb1014-unknown-replica.md) | The write counts as untracked, without a flag |
| KB1017 | test | Copies with `REPLACE` store their token | Deletes, completions and other copies, which are argued to be unfixable |
| KB1023 | test | [kb1306-kafka-wrapper-gaps](kb1306-kafka-wrapper-gaps.md) | A transactional producer needs `crosscut-commit-tokens` |
| KB1027 | run | [kb1027-unreadable-objects](kb1027-unreadable-objects.md) | The cuts stop if no object is readable. A denial needs a `reseed` |
| KB1029, KB1030, KB1047, KB1048, KB1049 | run | [limits-of-real-services](limits-of-real-services.md); KB1030 only by a test | The misses in that table |
| KB1031 | test | 0fdc8bd0: the others ship after 30 s (`ExternalSimulationTest.seedsNoOtherSourceWhileOneIsAbsent`) | No cut is saved meanwhile |
| KB1035 | reading | 0fdc8bd0: [a lost Raft log](closure-rounds.md) causes no reseed | Over 8 MiB of unshipped markers can |
| KB1041 | reading | 0fdc8bd0: roles, and an encrypted archive | The standbys' data is neither encrypted nor authenticated |
| KB1053 | reading | 0fdc8bd0: `demo` and `bench` run real servers. [Independent tests](promises-external.md) | AWS, PgBouncer, PostgreSQL 16 and 17, older brokers, `ArchitectureTest` |
| KB1060 | reading | 0fdc8bd0: 13,200 seeds, [a promise check](final-check.md) and new figures | No 100,000 seeds, and no range since these fixes |
| KB1101, KB1102, KB1155 | run | [kb1101-waiver-of-all-runs](kb1101-waiver-of-all-runs.md) | A run that no witness saw, or before the last 64, opens a new break |
| KB1151 | run | [kb1151-cancelled-download](kb1151-cancelled-download.md) | A write that has passed its check can finish |
| KB1152, KB1153 | test | [kb1152-promotion-dropped-by-recover](kb1152-promotion-dropped-by-recover.md) | A command that reaches only the dropped standby; services of an earlier release |
| KB1203 | test | [kb1203-deposed-postgres-primary](kb1203-deposed-postgres-primary.md) | The promotion of a replica that the agent cannot reach |
| KB1302, KB1403 | test | [kb1302-deposed-kafka-leader](kb1302-deposed-kafka-leader.md), [kb1403-deposed-journal-leader](kb1403-deposed-journal-leader.md) | Several deposed replicas that confirm each other |
| KB1303 | run | [kb1303-carried-dependencies](kb1303-carried-dependencies.md) | Dependencies beyond 60 s or the size limits, or read from a store that is not backed up, only count as untracked |
| KB1305 | run | [kb1305-observed-commits](kb1305-observed-commits.md) | After three restarts of a closure, the write only counts as untracked |
| KB1307 | test | [kb1307-dependency-on-new-stream](kb1307-dependency-on-new-stream.md) | Untracked if none of the new partition's brokers answers |
| KB1311 | run | [kb1311-short-tombstone-retention](kb1311-short-tombstone-retention.md) | A slow seeding restarts if the cleaner removes records that it has read |
| KB1402 | test | [kb1402-s3-seeding-accepts-loss](kb1402-s3-seeding-accepts-loss.md) | Only recent versions are compared if the last cut is older than a lifecycle rule's days, and only the newest if its marker node is gone |
| KB1404 | test | [kb1303-carried-dependencies](kb1303-carried-dependencies.md) | Dependencies beyond 60 s or the size limits, or read from a store that is not backed up, only count as untracked |
| KB1707 | run | [kb1508-postgres-production-load](kb1508-postgres-production-load.md) | The shutdown waits 5 s instead of 60 |
| KB1802 | run | [kb2565-estimated-sequences](kb2565-estimated-sequences.md) | Sequences that the agent has not found, and more than 500 |
| KB1806 | test | [kb1804-s3-aws-defaults](kb1804-s3-aws-defaults.md) | A delete marker that expires before any cut has it is a missing dependency |
| KB1853 | test | [kb1407-stalled-closures](kb1407-stalled-closures.md) | Above 4 MiB of markers, no cut is closed |
| KB1855 | test | [kb1855-unchecked-connector-exception](kb1855-unchecked-connector-exception.md) | `comparePositions`, which only stand-ins reach |
| KB1857 | test | [kb1857-evicted-alert-proofs](kb1857-evicted-alert-proofs.md) | A break waives only 64 runs |
| KB1951 | run | [intermittent-tests](intermittent-tests.md) | Several tests rest on time margins |
| KB2303 | run | [kb1205-postgres-runs-and-seedings](kb1205-postgres-runs-and-seedings.md) | After a further clean restart, the dependency only counts as untracked |
| KB2401, KB2421, KB2504 | run | [cold-takeover](cold-takeover.md), [real-services-on-hosts](real-services-on-hosts.md), [kb2504-distant-replica](kb2504-distant-replica.md) | In that order: a takeover can exceed a second; the peak; one round trip in each proposal |
| KB2482 | run | [kb2482-backlog-limited-by-one-thread](kb2482-backlog-limited-by-one-thread.md) | One thread limits a source to about 110 MB/s |
| KB2567 | test | [kb2567-unshared-recovery-id](kb2567-unshared-recovery-id.md) | A further reboot |
| KB2701 | run | [kb2701-pooler-position](kb2701-pooler-position.md) | A string that reads and commits |
| KB2731 | run | [kb2731-rebuild-passes-for-failover](kb2731-rebuild-passes-for-failover.md) | A copy without `crosscut.restored_at` |
| KB2734 | run | [kb2734-old-disk-behind-discarded-wal](kb2734-old-disk-behind-discarded-wal.md) | A clean start, and enough transactions |
| KB2763 | run | [kb2763-takeover-counts-tracked-writes](kb2763-takeover-counts-tracked-writes.md) | A slow loading of the index, a seeded version, or a long backlog |
| KB2802 | run | [kb2801-wrapper-regressions](kb2801-wrapper-regressions.md) | A logical slot that a script's own function creates |
| KB2841 | run | [kb2841-offset-ahead-of-an-object](kb2841-offset-ahead-of-an-object.md) | `close(CloseOptions)`, Python's automatic offset store, an unavailable journal, and imported versions |
| KB2842 | run | [kb2842-deleted-topic-position](kb2842-deleted-topic-position.md) | A false flag after an election; an untracked write without one |

## Open

| Ids | Evidence | Bug |
|---|---|---|
| KB1018 | test | A loss during `acknowledge` voids it |
| KB1036, KB1050, KB1051, KB1052 | reading | Missed figures; [open-work](open-work.md#speed) has the present ones |
| KB1056, KB1057, KB1058, KB1059 | reading | Weak checks that [open-work](open-work.md#checks-that-are-weaker-than-they-should-be) still lists, at least in part |
| KB1901 | test | One standby's pause appears as an outage: [kb1901-dashboard](kb1901-dashboard.md) |
| KB2461, KB2462, KB2505 | run | [limits-of-real-services](limits-of-real-services.md), and the known issues |
| KB2563 | test | A context that never writes: [kb400-reused-kafka-offset](kb400-reused-kafka-offset.md) has a design |
| KB2644 | test | `SET LOGGED` repeats values: [kb2641-postgres-round-trip](kb2641-postgres-round-trip.md) |
| KB2661 | test | Old Kafka disks can pass for a topic's deletion, since KB1010's fix: [kb2661-old-disks-pass-for-a-deletion](kb2661-old-disks-pass-for-a-deletion.md) |
| KB2806 | run | False losses on a replica that follows a promoted copy, since KB2735's fix: [kb2732-reused-postgres-timeline](kb2732-reused-postgres-timeline.md) |

## Missing feature

| Ids | Evidence | Feature |
|---|---|---|
| KB1026 | reading | Kafka and S3 have no warm copy or `promote`, and no external source shares a cluster with stand-ins. 0fdc8bd0 added `wait` and `drill` |

## Documented design limit

| Ids | Evidence | Page |
|---|---|---|
| KB1007, KB1008, KB1009, KB1021, KB1024, KB1028, KB1033 | reading | [PostgreSQL](../docs/reference/postgres.md), [Kafka](../docs/reference/kafka.md), [S3](../docs/reference/s3.md) |
| KB1019 | reading | [Damage](../docs/guides/damage.md) |
| KB1020, KB1039 | reading | [Changelog](../CHANGELOG.md) |
| KB1022, KB1044 | reading | [Client](../docs/guides/client.md) |
| KB1038 | reading | [Guarantees](../docs/design/guarantees.md#what-happens-when-something-fails) |
| KB1040 | reading | [Dependency tokens](../docs/reference/dependency-token.md) |
| KB1042, KB1045, KB1046 | reading | [Security](../docs/guides/security.md) |
| KB1706 | reading | `pg_ctl` still returns early; [the procedure](../docs/reference/postgres.md#restore) waits for the recovery |

## Not examined

| Ids | Evidence | Note |
|---|---|---|
| KB1062, KB1063, KB1065, KB1066, KB1067, KB1068, KB1069, KB1070 | reading | Leads without a reproduction, which [open-work](open-work.md) still lists |

## Counts

| State | Ids | By run | By test | By reading |
|---|---|---|---|---|
| Fixed | 155 | 95 | 56 | 4 |
| Partly fixed | 55 | 29 | 22 | 4 |
| Open | 17 | 4 | 5 | 8 |
| Missing feature | 1 | 0 | 0 | 1 |
| Documented design limit | 18 | 0 | 0 | 18 |
| Not examined | 8 | 0 | 0 | 8 |
| Total | 254 | 128 | 83 | 43 |
