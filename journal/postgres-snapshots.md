# Base backups and restores of PostgreSQL

**Problem.** A snapshot is the state at one position, in key order. `BASE_BACKUP` sends files in directory order, and they are consistent only with the WAL up to its end.

| Option | For | Against |
|---|---|---|
| Stream it to the standbys, with sequence numbers as keys | Needs no disk | Cuts before its end cannot be restored, so the agent must not save them. Any interruption repeats the whole transfer over the link. The server is in backup mode for as long as the link needs |
| Run `pg_basebackup` | No protocol code | The agent's host needs the program in a matching version, and it also needs the disk |
| Spool it on the agent's disk (chosen) | The position is consistent. Keys are paths, and a restarted agent resumes the seeding | Needs the size of the database, and blocks the source for the local copy |

Only the last was built. The JDBC driver cannot run `BASE_BACKUP`, because its copy API rejects the result sets that come first. The connector lets the driver connect and authenticate, and then takes its `PGStream` by reflection.

The spool and a restore in progress are the same class. Each write has a fixed file and offset, so resuming needs no log: only the progress is written atomically, after a sync.

## The data directory

- The WAL is zero after the cut, and there is no recovery target. A test restores a cut between two adjacent commits.
- Crash recovery does not follow a timeline switch, so the copy uses archive recovery with `restore_command = 'false'`. `hot_standby = off` hides the states before the cut. These settings would harm later
  replicas of the copy, so they are in a file that `recovery_end_command` deletes.
- Production's `postgresql.conf` can name its data directory and its WAL archive, and on Debian it is not in the base backup. Filtering it would need a complete list of dangerous settings, so the copy gets a new one.
- Replaying `CREATE TABLESPACE` uses production's absolute path: it fails on another host, and writes into production's files on the same one. So that record ends the generation, and the next base has the tablespace inside the data directory. The first version linked it relatively, but the server resolves such a link from the wrong directory when it sends a base backup of the copy.
- Without the option `TABLESPACE_MAP`, `BASE_BACKUP` fails for a tablespace whose path exceeds 99 bytes. With it, recovery would link production's paths again, so the restore renames that file.
