# Drills of external sources

**Problem.** A drill starts the restored services and reads everything back through their clients. Crosscut ships no PostgreSQL, broker or object store, so `drill` failed for all three, and only
after it had downloaded the cut.

| Option | Verdict |
|---|---|
| Only restore, and read the digest back | It needs no server, but misses the largest risk: PostgreSQL takes an invalid WAL record for the end of the log, and starts without an error |
| Start all three servers, as the demo does | The servers' launchers belong to the test rig, and a drill on MinIO says nothing about the operator's real destination |
| Start PostgreSQL on loopback | The copy has production's `pg_hba.conf` and passwords, and the agent's role cannot read tables. `trust` would open all data to every local user |
| **`postgres --single`, and `--destination` for Kafka and S3** | Chosen. No socket, password or background worker, and archive recovery works in that mode |
| Delete the loaded topics and objects afterwards | Rejected: one wrong address would make a drill delete data |

The history file of the new timeline has the position at which the replay ended, and the drill requires it to equal the cut's. `RestoreTest` damages the last record: the server starts, and the drill fails.

The report lists only checks that ran. Without `--destination` it has no check `load`, and says which sources reached no server.

**Wrong guesses.** The first version overrode per-database settings such as `default_transaction_read_only`, which single-user mode does not load. As root it also gave the whole scratch directory to `nobody`,
while root still wrote files there. Now that user can only search it.

**Cost.** 47 MB in three sources took 4.4 s, at a load average of 120 on 32 cores. Larger cuts are unmeasured. Each database costs one start of the server.

**Not checked:** indexes, and a read of the loaded topics and objects.
