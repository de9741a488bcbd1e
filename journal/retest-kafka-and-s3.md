# Retest of the Kafka and S3 fixes

An independent test of the commits from 5ddf1dcc to e3e928ac in the Kafka and S3 connectors and their wrappers. The
scripts are in [repro/kafka-s3](repro/kafka-s3). All runs shared three cores, so they show no latency.

## Finds

**KB2331. Kafka and S3 markers of 8636c883 no longer decode.** 0fdc8bd0 extended `CutCodec` and `S3Position` and kept
their version bytes. After an upgrade the agent fails for ever, Kafka's `reseed` times out, and `restore` of an earlier
cut exits with 1. Each source failed in 2 of 2 runs; a restart without an upgrade passes, and so does PostgreSQL's
upgrade. Script: `upgrade_rejects_old_markers.py`.

**KB2332. Python's `TrackedConsumer` drops a batch if one header name is not UTF-8.** Since ac3c0dc7,
`_record_message_token` calls `message.headers()`, which then raises. `consume` returns none of its records, and the next
commit skips them. It failed in 2 of 2 runs, and the control passes. Script: `python_consumer_header_name.py`.

## Verdicts

| Commit | Subject | Method | Verdict |
|---|---|---|---|
| fe6d8597 | Leader confirmation | Ran `kafka/run_fault_load.py` for 60 s: 6 pauses, kills, stops and reassignments of brokers | No problem in 736 cuts and 2 restores. No network partition was run |
| d3bb20cb | Fetch sizes | The same run | No wrong result; fetched bytes were not measured |
| 5cee05ad | Restored settings, offsets and records | Ran plain restores; read the rest | No find. KB2331 prevents a run of its handling of earlier cuts |
| 140ccbbb | Seeding under quotas and compaction | Read | No find |
| 0f48166f | Marker limits | Read | No find |
| ac3c0dc7 | Observed commits, record tokens | Ran a Python consumer that calls `committed` for each record; read the Java wrapper | KB2332. With one source no write was untracked; with two and overloaded cores, 3 of about 200 cuts had one, as documented |
| 194800d4 | Carried dependencies | Ran `forwarded_records_grow.py`; read the Python context | No wrong result; see the first lead |
| d2ac50a3 | S3 losses, null versions, leading slashes | Ran `upgrade_and_plain_use.py --control`; read losses, throttling and journal leaders | No false loss, no seeding, and equal restored objects |
| a678ad54 | CRC64NVME, expired delete markers | The same run for checksums; read the rest | No find |
| f68ac051, 81722c12 | Replies and keys in the Java S3 wrapper | Ran puts; read the rest | No find |
| 6d82851b | Replies in the boto3 wrapper | Ran `upgrade_and_plain_use.py --control` | No find |
| 636a27f8 | Headers outside ASCII, Object Lock | Read | No find |

Without `--control`, `upgrade_and_plain_use.py` exits with 2 until KB2331 is fixed. Tokens of the wrappers of 8636c883
were not run against the present agents.

## Leads

- A forwarding consumer puts up to 16 KiB of carried items into each record until the first acknowledgement after a poll.
  On loopback, tokens grew from 26 to 223 bytes on average, and the log by 2.6 times. A slower broker should increase
  that, and a record near `max.message.bytes` can now be refused.
- `TrackedConsumer.position(partition, timeout)` can wait 5 s for the group's coordinator, whatever `timeout` is.
- A context that never writes keeps its observed offset. After its group is rewound, each token that it exports should
  restart a closure three times.
- For 60 s, consumers copy a record's lost or false dependency into their writes, which may flag cuts after a reseed.
- An agent that cannot reach one in-sync follower saves no cut, although production works.
- `TokenSkippingSerializer` does not forward Kafka's `Monitorable` interface.

## Second readings

| Test | Change | As strict as before? |
|---|---|---|
| `S3SourceTest.periodicListingAddsUntrackedWritesAndAdvancesTheSecondAge` | `isLessThan(epoch)` now precedes `cutJournal` | **No.** It compares the seeding's marker with a later epoch, so a cut that claims all objects before a listing is caught only by the later content check |
| `IdleConnectionsTest`, `SecurityTest` (6075d066) | Accept agents that a spare has replaced | **No.** They pass if idle connections or a key change make an agent unresponsive, and the count has no limit |
| `LocalClusterTest` (6075d066) | The same | Slightly weaker; the remaining processes are still compared exactly |
| `SnapshotTest` (5ddf1dcc) | Stops the queue before the snapshots are read | Slightly weaker: no trimmer runs during the reads. The assertions are unchanged |
| Kafka's `TestBackup`, `KafkaFailoverTest`, `KafkaSourceTest`, `KafkaSecurityTest`, `KafkaRestoreTest` | `callSource` and `callBrokers` repeat transient errors | The assertions are unchanged. A spurious timeout or missing leader no longer fails a test, and `callSource` reconnects after an expected error too |
| `LeaderChangeTest.endIsUnknownUntilEachPossibleSuccessorHasAnswered` | Expects any `IOException` of `refreshLayout` | Slightly weaker: the cause is unchecked |
| `KafkaSourceTest.seedingThatCanMissATombstoneFails` | Removed | Yes. It asserted KB1311, and `CompactedSeedingTest` checks a real missed tombstone |
| `KafkaSourceTest`, restored `cleanup.policy` | Waits for the value | Yes, except for the delay |
| `TransactionCutTest`, `KafkaFailoverTest` | `refuseWrites` waits for a refusal | Yes |
| `SharedClusters` | Production and the destination have different defaults | Stricter |
| `RestoredContentTest.retentionBytesDeletesNoLiveKeyOfACompactedTopic` | Another set-up | The changed lines remove no assertion; not run against the unfixed code |
| `S3SourceTest.olderVersionThatIsJournaledLaterNeverReplacesANewerOne` | Reorders two writes | Yes |
| `VersionIndexTest`, `S3InspectionTest`, `KafkaCluster`, `S3Server`, `test_kafka.py` | New API, longer readiness checks, imports | Yes |
| `TestBucket.openTracker` | Waits 2 minutes for Kafka instead of 2 s | Yes for results; its users no longer exercise the default timeout |
| `PromoteTest` (6075d066) | Timeout of 10 s instead of 2 s | Yes; the paused coordinators still force the cancellation |
| `LinkEmulatorTest`, `TimedControlBlocksTest`, `BenchHostsTest`, `BenchVerdictTest`, `DemoTest` (6075d066) | Tag `latency` | Yes; `scripts/test` runs that stage |
| S3's `junit-platform.properties` (6075d066) | The default timeout is 10 minutes instead of 5 | Yes, except for that timeout |
