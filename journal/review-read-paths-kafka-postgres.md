# Second reading of the Kafka and PostgreSQL read paths

It covers `f9a7ff99..7efb98bc` in the connector API, the Kafka and PostgreSQL connectors, the Java and Python wrappers, the coordinator and consensus.
**Everything here was only read. Nothing was built or run.** No sequence was found that loses confirmed data, leaves a cut unclosed or lowers its age.

## Leads, worst first

1. **A server at `max_connections` stops all cuts** (`SequenceReader.getConnection`). The role has `pg_read_all_data`, and a database other than `database` has an unlogged sequence, such as an unlogged table's `serial`.
   The reader closes its session there every 2 s, and an application takes the slot. Both attempts to connect get 53300, so `placeMarkers` throws, and the agent's `reconnect` closes its main session too.
   Before, cuts needed no new connection. Fixed as [KB2561](kb2561-sequence-session-at-max-connections.md).
2. **A locked database delays cuts** (KB2565, same class). `CREATE DATABASE x TEMPLATE y` or `ALTER DATABASE y SET TABLESPACE` blocks new sessions in `y`. Each search of `y` then waits twice for `timeout_ms` inside a proposal,
   so 4 s in every 10 s. If `y` has an unlogged sequence, cuts stop for the whole copy. It needs the grant.
3. **A context that never writes keeps its first observation time** (KB2563, `ObservationTimes`, in both languages). A process consumes a topic and passes `exportToken` to other services. One partition then has two elections between two cuts.
   Only an acknowledged write removes a time, so every later write of the receivers counts as untracked until the consumer restarts. It was 5 s before. A context for each record avoids it.
4. **A locked unlogged sequence can repeat values in the copy** (`querySequences`). A marker reads 100, logged rows take 101 to 150, and a migration locks the sequence exclusively. Each cut until the lock ends has those rows and the value 100.
   This is a remainder of KB1802 that the known issues omit, not a regression.
5. **A snapshot by size can move the Raft log's start backwards** (KB2568, `RaftDriver.takeSnapshotIfLogIsLarge`). MicroRaft 0.9's `truncateLogEntriesUntil` sets the head without comparing it. A member restarts from snapshot S, and takes the next one
   fewer than 204 entries later, so its log claims null entries up to S. If it leads before those are truncated, and a follower needs one, `sendAppendEntriesRequest` throws. With the third member down, nothing commits until that returns or the leader restarts.
   It needs entries of over 16 KB on average, and three faults.
6. **The changelog's upgrade from 8636c883 omits the grant** and the `pg_hba.conf` entries for every database. Without them the backup works as before.

Dropped after tracing: stale or misplaced content in `BatchSpool` and `WalSpool`; concurrent leader confirmation, and high watermarks from fetches; extensions without the replicas' confirmation; shared tokens and removal by sequence number;
old markers, tokens and `state.json`; a role without the grant; SQL splitting.

## Changed tests

| Test | Verdict |
|---|---|
| `KafkaSourceTest`, KB400 | **Weaker in one respect.** The old case, a producer's token, had no time from before the loss, so it had to change. The new one uses a consumer, and no Java test fails if `TrackedProducer` adds no time. The test now asserts that `reused` has a time |
| `KafkaSourceTest`, a reader's token | Slightly weaker: it no longer compares `isComplete` with the producer's token |
| `ApplicationTest` | As strict. The counts are exact, and the three untracked commits are new scripts whose transaction has no id at the token |
| `InspectionTest` | As strict. It is now the only test whose role lacks the grant, so none takes a cut with the role of 8636c883 |
| `RestoreTest`, KB1802 | The same assertion, now expected to pass |
| `MarkerLimitTest`, `CutCodecTest` | As strict, with the new limit and format |
| `BacklogReadTest`, `FailoverTest`, `ChangedSettingsTest`, `ClosureRoundsTest`, `FakeBroker`, `TestBackup` | Refactored, with equivalent assertions |
| The other modified tests | They only gain cases |
| `rule-24-replace-newer-position.patch` | The same fault, slightly wider: it also removes a position whose log the token has only as a carried dependency. Whether seed 5 still fails was not checked |

## Not read

The S3 connector and its Java wrapper, which includes how the agent treats a put's nonce; the users of `BlobSpool`, `RebuildSupport`, `RebuildOrigin` and `prepareProposal`; the agent beyond `MarkerProposer`; new test files;
other mutants; and whether every message and file can hold a position of 1 MiB. `SequencePage` was not compared with PostgreSQL's source.
