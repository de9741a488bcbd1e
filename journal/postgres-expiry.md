# Expiring PostgreSQL's WAL

**Problem.** Compaction folds expired deltas into a base, but WAL entries overwrite nothing. Only PostgreSQL can apply them to the files. So a source's WAL grew until a reseed, which leaves a gap.

No delta refers to a file, so the WAL continues *any* base backup that is consistent before it. The question is how a later one gets into the cuts.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Each standby replays during compaction | Replay is not reproducible byte for byte (hint bits, free space maps), so nodes could not compare or repair layers (rule 32). It also changes the digest of saved cuts (P3) |
| A second source in the standby region ships bases | Its agent has state that matters, and every cut would wait for it |
| A rebuilder in the standby region replays a cut, and the catalog commits its result as a base | Saves the link's bytes, and was the earlier plan; `RestoreTest` of 5e7ae314 shows that such a base works. It needs another process with PostgreSQL's programs, and a generation with several bases in the topology, inventory, repair, restore, compaction and archive |
| The agent writes the files into the WAL as messages | Any agent can read them again, but production and its replicas write the database twice, and any role could forge a file |
| The agent puts the files into its deltas | A marker would not determine its records (rule 29), so each takeover during the copy would cause a reseed. Each cut would also wait for its share of the files |
| **The agent uploads the files as blobs, and a marker names each once two standbys have it** | Chosen. The standbys, the coordinators and the archive are unchanged |

## Design

1. When the WAL since the base is four times its size, the writer copies a base backup to its disk, as parts of 32 MiB, on another thread.
2. The parts travel as unfinished uploads, at the lowest priority. `StagedUploads` tells the connector when two standbys have one.
3. The next proposal names that part's size and SHA-256. The delta has only a reference, which any agent derives from the two markers.
4. The marker after the last part switches: its delta names the base, trims the WAL before it, and deletes the previous parts. Compaction then sees ordinary garbage.
5. Another agent does not have the remaining parts. Its first marker deletes the earlier ones, and it starts again.

No agent can list the keys of the seeding's files, so those became entries below the first LSN, which the first trim removes.

## Costs

- Each base crosses the link, and is retained. The factor of four limits that to a quarter of the WAL's uncompressed bytes, and a restore's replay to four times the database. Link bytes were not measured.
- A restore from a later base writes its files twice, as parts and then extracted. It also fetches the bases between the floor and its cut.
- A copy starts again after each takeover, so a source whose writer changes more often than a copy takes frees nothing.
- A standby discards an upload when it trims its log. If that coincides with the loss of the writer, between a part's marker and its delta, the source is reseeded after 10 s.

## Evidence

`PostgresExpiryTest` runs `pgbench` and incompressible messages against real processes, with a retention of 2 s, and kills the agent during a copy. In its first run, on a machine with a load average of 200, about ten bases
of two parts each took 1.1 to 2.1 s from the start of the copy to the switch. There was no gap and no reseed. In a later run, a standby had 51 MB, with its held cuts, after about 800 MB of WAL.

One run outside the suite had `pgbench` at scale 15, a synchronous replica and two agents. The writer was killed three times, and the primary once, each while parts were being uploaded. No cut was skipped, the
copy continued through the failover, and two held cuts passed `--read-back`, the balances and `pg_amcheck`.
