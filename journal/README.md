# Journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses.
Start with [snapshot-algorithms.md](snapshot-algorithms.md), then [deltas-and-frames.md](deltas-and-frames.md).
[baseline.md](baseline.md) has the figures that later versions are measured against.

[open-work.md](open-work.md) lists the leads and missed targets, and [bug-states.md](bug-states.md) the state of each bug from KB1001 on. Each `kbNNN-*.md` records one bug or a few related ones, and
[cost-of-fixes.md](cost-of-fixes.md) what the fixes cost together.

| Area | Entries |
|---|---|
| Backup path | [shipping](shipping.md), [age-evidence](age-evidence.md), [paused-clocks](paused-clocks.md), [warm-spare](warm-spare.md), [one-writer](one-writer.md), [unreported-breaks](unreported-breaks.md), [burst-priority](burst-priority.md), [direct-frames](direct-frames.md), [protocol-details](protocol-details.md) |
| Speed | [limits-of-real-services](limits-of-real-services.md), [large-objects-and-backlogs](large-objects-and-backlogs.md), [send-path](send-path.md), [tight-disk-loss-window](tight-disk-loss-window.md), [standby-write-path](standby-write-path.md), [segment-reuse](segment-reuse.md), [burst-page-cache](burst-page-cache.md), [slow-disk](slow-disk.md), [compression](compression.md), [wire-codec](wire-codec.md), [schemas](schemas.md), [transport-cost](transport-cost.md), [wake-ups](wake-ups.md), [standby-memory](standby-memory.md), [comparisons](comparisons.md), [final-measurements](final-measurements.md), [figures-of-earlier-releases](figures-of-earlier-releases.md), [earlier-figures](earlier-figures.md) |
| Scale | [where-the-time-goes](where-the-time-goes.md), [replica-groups](replica-groups.md), [scale-out](scale-out.md) |
| Faults | [overload](overload.md), [separate-machines](separate-machines.md), [fault-recovery](fault-recovery.md), [log-damage](log-damage.md), [failed-fsync](failed-fsync.md), [source-damage](source-damage.md), [lost-cuts](lost-cuts.md), [stale-reports](stale-reports.md), [reconnection](reconnection.md), [slow-receivers](slow-receivers.md), [listeners-and-names](listeners-and-names.md) |
| Life cycle | [generations](generations.md), [compaction](compaction.md), [compaction-pacing](compaction-pacing.md), [tight-disks](tight-disks.md), [compaction-throughput](compaction-throughput.md), [seeding-speed](seeding-speed.md), [verify-speed](verify-speed.md), [source-trimming](source-trimming.md), [catalog-time](catalog-time.md), [topology-changes](topology-changes.md) |
| Restore and failover | [restore-resume](restore-resume.md), [restore-speed](restore-speed.md), [restore-redesign](restore-redesign.md), [restore-at-20-gb](restore-at-20-gb.md), [promotion](promotion.md), [old-source-disks](old-source-disks.md), [fleet-failover](fleet-failover.md), [failover-speed](failover-speed.md), [rebuild-one-source](rebuild-one-source.md), [rewind](rewind.md) |
| History | [layers](layers.md), [layer-eviction](layer-eviction.md), [archive](archive.md), [archive-metadata](archive-metadata.md), [hold-terms](hold-terms.md), [held-bases-and-detachment](held-bases-and-detachment.md) |
| Operations | [monitoring](monitoring.md), [drills-and-stranded-writes](drills-and-stranded-writes.md), [saved-tokens](saved-tokens.md), [write-proofs](write-proofs.md), [client-evidence](client-evidence.md), [packaging](packaging.md), [operator-slips](operator-slips.md), [closed-cut-holds](closed-cut-holds.md), [cut-reports](cut-reports.md), [access-control](access-control.md) |
| External sources | [closure-rounds](closure-rounds.md), [dependency-token](dependency-token.md), [external-waits](external-waits.md), [takeover](takeover.md), [real-services-latency](real-services-latency.md), [python-wrappers](python-wrappers.md), [replicated-services](replicated-services.md), [real-services-checker](real-services-checker.md), [real-services-faults](real-services-faults.md), [real-services-on-hosts](real-services-on-hosts.md), [real-services-peak](real-services-peak.md), [cold-takeover](cold-takeover.md), [external-drills](external-drills.md) |
| PostgreSQL | [postgres-wrapper](postgres-wrapper.md), [wrapper-speed](wrapper-speed.md), [postgres-backlog](postgres-backlog.md), [postgres-markers](postgres-markers.md), [postgres-snapshots](postgres-snapshots.md), [postgres-expiry](postgres-expiry.md), [postgres-lost-commits](postgres-lost-commits.md) |
| Kafka | [kafka-cuts](kafka-cuts.md), [kafka-restore](kafka-restore.md), [kafka-read-path](kafka-read-path.md) |
| S3 | [s3-markers](s3-markers.md), [s3-at-the-peak](s3-at-the-peak.md), [s3-round-trip-seeds](s3-round-trip-seeds.md) |
| Wrong answers | [connection-id-mac](connection-id-mac.md), [election-and-saving-states](election-and-saving-states.md), [environment-faults](environment-faults.md), [flags-from-content](flags-from-content.md), [unpreventable-cases](unpreventable-cases.md), [untracked-writes](untracked-writes.md), [verify-imports-at-a-limit](verify-imports-at-a-limit.md) |
| Code | [module-layout](module-layout.md), [explicit-states](explicit-states.md), [connector-api](connector-api.md) |
| Reviews | [review-read-paths-kafka-postgres](review-read-paths-kafka-postgres.md), [review-read-paths-s3-recovery](review-read-paths-s3-recovery.md), [design-review](design-review.md), [design-review-backup](design-review-backup.md), [test-changes](test-changes.md), [test-changes-speed](test-changes-speed.md), [test-changes-wrong-answers](test-changes-wrong-answers.md), [test-changes-features](test-changes-features.md), [fault-tests](fault-tests.md), [test-command](test-command.md) |
| Outside tests | [promises-connector-read-paths](promises-connector-read-paths.md), [promises-external](promises-external.md), [promises-failover](promises-failover.md), [promises-history](promises-history.md), [promises-operator-procedures](promises-operator-procedures.md), [promises-under-overload](promises-under-overload.md), [retest-postgres-and-core](retest-postgres-and-core.md), [retest-postgres-sequences-and-scripts](retest-postgres-sequences-and-scripts.md), [retest-kafka-and-s3](retest-kafka-and-s3.md), [retest-kafka-compaction-and-s3-intents](retest-kafka-compaction-and-s3-intents.md), [retest-recovery-and-archive](retest-recovery-and-archive.md), [intermittent-tests](intermittent-tests.md); their scripts are in [repro](repro), [retest-recovery-and-elections](retest-recovery-and-elections.md) |
| Coordinators | [raft-library](raft-library.md), [restart-gate](restart-gate.md), [coordinator-incarnations](coordinator-incarnations.md) |
| Security | [mutual-tls](mutual-tls.md), [epoch-authentication](epoch-authentication.md), [fuzzing](fuzzing.md) |
| Stand-ins | [commit path](standin-commit-path.md), [state store](standin-state-store.md), [transfers](standin-transfers.md), [sessions](standin-sessions.md), [resent-writes](resent-writes.md), [control-block-deletion](control-block-deletion.md), [live-service](live-service.md), [empty-source-disk](empty-source-disk.md) |
| Checks | [checker](checker.md), [flag-oracle](flag-oracle.md), [outside-check](outside-check.md), [fault-reproductions-standbys](fault-reproductions-standbys.md), [write-stall](write-stall.md), [separate-copies](separate-copies.md), [simulation](simulation.md), [simulation-groups](simulation-groups.md), [simulation-full-standbys](simulation-full-standbys.md), [user-check](user-check.md), [unseen-workloads](unseen-workloads.md), [fault-reproductions-sources](fault-reproductions-sources.md), [what-the-checks-cover](what-the-checks-cover.md), [final-check](final-check.md), [release-check](release-check.md), [test-changes-final](test-changes-final.md) |
| Test tools | [load-generator](load-generator.md), [link-emulator](link-emulator.md), [benchmark-runner](benchmark-runner.md), [bench-on-hosts](bench-on-hosts.md), [bench-verdict](bench-verdict.md), [fault-emulation](fault-emulation.md), [jvm-options](jvm-options.md) |
