# Outside tests of the connectors' read paths and wrappers

These tests ran on unchanged processes at e6c2e450, with PostgreSQL 15.18, one Kafka broker, one MinIO node and PgBouncer 1.18.
They had two contended cores, so they say nothing about speed. The scripts are in [repro/connectors](repro/connectors).

## Bugs

Each showed in at least two runs, and not in its control. No fix was tested here.

| Id | Trigger | Result | Cause | Script |
|---|---|---|---|---|
| KB2701 | A psycopg read in autocommit mode, through a transaction pooler with several replicas | An unclosed cut that is neither flagged nor untracked | The position query follows the commit, and runs on a lagging replica | `pooler_position_from_other_server.py` |
| KB2702 | An S3 object with 90 short metadata keys | No further cut | The HTTP client's limit of 100 headers | `many_metadata_keys_stop_cuts.py` |
| KB2703 | An unlogged sequence that is newer than the base backup, and has no value in the cut | Inserts into the copy fail with `bad magic number` | The server's replay does not flush the init fork. A promoted replica has the same error without Crosscut | `restored_sequence_is_unreadable.py` |
| KB2704 | Renaming a database, or moving it to another tablespace | Some cuts reset its unlogged sequences | A refused connection drops the known values, or the marker has only the new path | `run_sequence_changes.py` |
| KB2705 | A compressed Kafka record of 200 MB | The agent runs out of heap at each start | The search for tokens reads whole records | `large_compressed_record_ends_agent.py` |
| KB2706 | The JDBC option `autosave=always`, and an error that the driver does not roll back | Production commits a failed transaction's later writes without its earlier ones | The driver undoes the query with which the wrapper aborts the transaction again | `autosave_commits_part_of_transaction.py` |

The causes of KB2704 to KB2706 are from reading the code.

## Other results

| Script | Case | Result |
|---|---|---|
| `run_secure_backlogs.py` | All three sources with two agents each, TLS, SCRAM, and SASL sessions of 3 s. Three backlogs of about 110 MB for each source: without a further fault, with killed agents, and with restarted servers | Each restored cut equalled production |
| | A bucket with unusual keys, checksums, encryption, compression, copies and multipart uploads: without the wrapper, reseeded, and with two killed standbys | The same |
| `run_object_bursts.py` | 400 objects of 1 MiB, objects up to 30 MiB, and 3,000 small ones. A temporary directory of 24 MB, two endpoints that stall in turn, and a killed agent | The same |
| `run_group_limit.py` | About 144,000 group offsets, with an agent killed in a backlog. Then an oversized marker, and deleted groups | Equal offsets. Status named the limit, and cuts resumed without a gap |
| `run_xa_load.py` | XA on two sources, one behind PgBouncer, with paused and killed agents | Nine cuts had no half transaction and no untracked write of the load |
| `run_sequence_changes.py` | An unlogged sequence through a killed agent, `ALTER SEQUENCE`, a new base backup and a reseed | No repeated value |
| `compare_sql_scripts.py` | About 8,000 random sequences of SQL with and without the Python wrapper, 2,400 of them through PgBouncer | No difference, and no missing dependency |
| | About 7,000 with the Java wrapper: directly, through PgBouncer, and in simple query mode | `LOCK` succeeds in an autocommit script. `SET TRANSACTION NOT DEFERRABLE` fails after `VACUUM; BEGIN ...` |

With all three sources, each backlog left a gap of 30 to 65 s in the cuts, and the agents replaced each other. That matches
an absent source on saturated CPUs (KB366), but the run was not repeated with spare CPU time.

## Not checked

Kafka's ACLs, SASL mechanisms other than PLAIN, client certificates, several brokers, a real transaction manager, a failover
behind a pooler, and tokens near 64 KiB. The Java wrappers for Kafka and S3 were only read.

## Leads

- The Java wrapper also reads the position in a round trip of its own after a script, a committing `CALL` or an SQL `COMMIT`,
  so KB2701 should apply to those.
- A pooler keeps a client connected through a server's crash. A position query can then name the run after the one that lost
  an asynchronous commit.
- An `ALTER SEQUENCE` that commits between a marker's probe and its read of the sequences should act like KB2704.
- With `autosave=always` and `cleanupSavepoints=true`, `COMMIT AND CHAIN` fails only with the wrapper. With
  `autosave=conservative`, so does `SET TRANSACTION` after a failed transaction and `END; BEGIN`.
- A Kafka restore may need as much heap for a large compressed record as the agent does.
- A database name that is not valid in the encoding of `database` may fail the search for unlogged sequences.
