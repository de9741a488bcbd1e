# Outside test of the PostgreSQL, Kafka and S3 connectors

Tested at commit 5ddf1dcc, with PostgreSQL 15, one Kafka broker, one MinIO node and the Python wrappers. The scripts
are in [repro/external](repro/external). Run them as root from a checkout's root; `external_harness.py` lists their
requirements. Ids such as B2 are those of the list of promises at 8636c883.

## Promises since 8636c883

1. A candidate agent takes over without a gap when the shipping one is killed, paused, cut off, hung or too slow,
   normally in 150 ms. (guides/existing-servers)
2. An agent's directory may be empty or old. Only a failure during a seeding, discarded log or lost markers cause a
   new seeding. (guides/existing-servers)
3. After 30 s without one source, the others ship and release their logs. Those epochs are a gap, and the next cut is
   closed. (guides/existing-servers)
4. A confirmed wait token's cut has every write that its context made or read, and their causes. (guides/client,
   reference/dependency-token)
5. A token of a lost write, or from before a loss, is `HISTORY_BREAK` or `UNPROVEN`. (reference/dependency-token)
6. After a PostgreSQL crash or failover, a dependent cut and a wait follow the table "Lost commits". (reference/postgres)
7. New base backups are taken while cuts continue, with 3 free WAL senders. An interrupted one starts again, and
   expiry frees the previous one. (reference/postgres)
8. A drill replays the WAL exactly to the cut, scans every table and commits in each database. With `--destination`
   it loads brokers and buckets. (guides/drills)
9. The Python wrappers replace psycopg, confluent-kafka and boto3, and behave like Java's. Named cursors and
   `COPY FROM` are tracked; the write after a notification is untracked. (guides/python)
10. A cut has only whole Kafka transactions, also under transaction version 1. (reference/kafka)

## Documented limits and known bugs

- After a loss, a wait assumes clocks within 5 s. It cannot detect a loss from before the seeding.
- A cluster with Kafka or S3 has no warm copy or `promote`. A drill checks no index, and reads no loaded data back.
- Python has no pipeline, asynchronous connection or `produce_batch`. Two-phase commits and autocommit DDL are untracked.
- KB400: a reused Kafka offset can flag no cut. KB363: MinIO hides `a/b`. An unlisted replica can hide a lost commit.
- KB366: agents replace each other on saturated hosts. KB541: cuts stopped once after the loss of a MinIO host.

## What was checked

`run_fault_load.py` records each request, and `history_checker.py` compares restored cuts with that record. Both runs
had two agents for each source, and each ended by showing that the checker rejects a cut with 20 writes removed.

| Run | Faults | Result |
|---|---|---|
| Three sources: 8,786 requests, 269 confirmed waits, 9 new base backups | Agents killed, paused, isolated and erased; PostgreSQL and MinIO killed; two absences of 38 s; four reseeds | 18 restored cuts without a violation |
| PostgreSQL with a retention of 20 s: 6,989 requests, 708 confirmed waits, 13 new base backups | Agents, coordinators and standbys killed, paused or isolated; two synchronous failovers | 3 held cuts without a violation |
| `run_base_backup_restores.py`: a tablespace, an in-doubt transaction, 4 new base backups, expiry | A killed follower, three killed restores | Held cuts, `verify` and `promote` are correct |

These runs upheld B2, B3, the age of B4 (for rows and messages, within 0.3 s), `ended_at`, KA12, KA13, PG17, and
promises 1 to 4, 7, 8 and 10, with no flag and no unrequested seeding. Directed scripts break 1 and 4 to 9; see below.

**Not checked:**

- B1 with lost standby disks, B5, B9, the bound of 1 s and the takeover's 150 ms, because the machine was overloaded.
- The Java wrappers, a hung or slow agent, a bucket's second age, the release of logs during an absence,
  `drill --destination`, TLS, and PostgreSQL 16 to 18.
- Under load, these triggers of known bugs: a failed or deposed Kafka leader, a deposed primary, reads on replicas,
  asynchronous commits, unlisted topics, new partitions, overwritten keys, multipart uploads and MinIO's old disk.

## Finds

Each has repeated, and passes with `--control`. Causes are from reading the code.

- **KB2201, loses data.** Threads share an autocommit `TrackedConnection`. One's error rolls back the other's
  acknowledged rows, 64 of 2,869, and waits confirm 63 of them. `_run_statement` holds no lock from `BEGIN` to
  `COMMIT`. `shared_connection_loses_commits.py`
- **KB2206, wrong answer.** A commit's wait for the synchronous replica is cancelled, and that replica is promoted. A
  wait confirms the lost commit, because `WalPosition.findPresence` trusts `followsCommit` beyond the run's end.
  `cancelled_commit_wait_confirms_loss.py`
- **KB2203, wrong answer.** PostgreSQL returns with a snapshot from during an agent's outage. A wait confirms the lost
  commit, and a dependent write's cut has no flag. The cause is that of KB2206. `old_disk_wait_confirms_lost_commit.py`
- **KB2204, wrong answer.** A token of a lost Kafka record is imported after `acknowledge`, and its wait is confirmed.
  `DependencyContext` dates an imported dependency by the import. `imported_token_passes_loss_check.py`
- **KB2208, wrong answer.** A named cursor `FOR UPDATE` fetches a later commit without its position. The dependent cut
  is unclosed, unflagged and tracked. `TrackedServerCursor` wraps only `execute`. `python_reads_drop_dependency.py`
- **KB2209, wrong answer.** Likewise for a write in a handler of `add_notify_handler`, because only `notifies` records
  an omission. The same script, with `READ_KIND=notification`.
- **KB2202, wrong answer.** A publication `FOR ALL TABLES` fails every drill, and the quoted log omits the error.
  `PostgresRecovery.SCAN_TABLES` updates a table without a replica identity. `publication_fails_drill.py`
- **KB2205, stops.** Each agent restart during a base backup's spread checkpoint leaks a WAL sender. Cuts stop after
  one or two restarts with 3 senders, and after eight with 10. `abandoned_base_backups_stop_cuts.py`
- **KB2207, stops.** With the documented 3 senders, a takeover from a paused, busy agent takes 60 s, because its
  senders remain. `candidate_lacks_wal_senders.py`
- **KB2210, other.** After a failed record, Python's `commit_transaction` raises `_STATE` without
  `txn_requires_abort`, because it first produces the token record. `failed_transaction_hides_abort.py`

## Leads

These were only read.

- Java's wrappers seem to share KB2203, KB2204 and KB2206.
- KB2206 without a cancel: `synchronous_standby_names` is cleared while no agent runs, and the replica is then promoted.
- A drill fails after 10 s if an in-doubt transaction has an exclusive lock on a table.
- A context that commits a group's offset and then a lower one keeps the higher, so its wait may always time out.
- An imported S3 version has no journal in the importing context, so its wait token stays `UNPROVEN`.
- Python's check of `acks` ignores `default.topic.config`. A delivery callback runs in the polling thread's context.
- Python's S3 wrapper has the cause of KB1409, and its producer that of KB1303.
