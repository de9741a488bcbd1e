# KB1204, KB1208, KB1708, KB1802, KB1709: settings that broke a PostgreSQL copy

**Found by** an independent tester of 8636c883.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| KB1204: no cut starts after a period with `wal_level = minimal` | The agent ignored `XLOG_PARAMETER_CHANGE` | That record causes a seeding. A stored cut with it lacks data, so its restore names the cause and fails, after completing the other sources | `ChangedSettingsTest` |
| KB1208: a copy with 64 MB segments does not start | The default `min_wal_size` is below two segments | Both WAL sizes follow from the stored segment size, so stored cuts start too | `ChangedSettingsTest` |
| KB1708: the recovery exceeds `max_prepared_transactions` | The copy had the base backup's limits | The restore reads the changes from the WAL, and uses the highest values | `ChangedSettingsTest` |
| A leftover `crosscut-recovery.conf` kept production's `postgresql.auto.conf` active | That file also marked a finished step | The marker is outside the base backup | `ChangedSettingsTest` |
| KB1709: files with mode 644, in a directory with 700 | The process's umask | The completion sets 600 | `RestoreTest` |

**KB1802 stayed open until [a later fix](kb1802-unlogged-sequences.md).** An unlogged sequence writes no WAL, and `BASE_BACKUP` sends only its initial fork. `pg_sequences.last_value` needs a privilege on each sequence, which the documented role lacks, and a value could be applied only by
running the server. Production's own crash or failover resets it too. `doctor` now names each such sequence, and `RestoreTest` has the expected failure.
