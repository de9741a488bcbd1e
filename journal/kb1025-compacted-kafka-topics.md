# Compacted Kafka topics grew on the standbys without limit (KB1025)

**Found by** reading the project's records. A stream's entries leave only by a trim, and a compacted log's start never moves.

| Option | Verdict |
|---|---|
| Store each record under its key, so that the standbys compact | A copy would lack records that production still has, and that a lagging consumer needs. An aborted record would overwrite a committed one |
| Delete the batches that the cleaner has removed | Entries cannot be deleted, and one live record keeps its whole batch |
| Put the cleaned log into the deltas | Each replica is cleaned differently, so no other agent could repeat the delta (rule 29) |
| Reseed automatically | A gap for all sources, again and again |
| **Upload the cleaned prefix as blobs, as [PostgreSQL](postgres-expiry.md) does with a base** | Chosen. The agent and the standbys are unchanged |

**Fix.** `PrefixCopy` counts a partition's removed records on its own thread, and then reads it with `KafkaSnapshot`, whose `TombstoneCheck` applies. `PrefixReplacer` holds at most 16 MiB of parts on the heap. A marker names one part
that two standbys have. The marker after the last part trims the entries, and deletes the previous copy. A change of leader ends a copy, because one replica can have a record whose tombstone another has removed.

**Tests.** `CompactedHistoryTest` has a real cleaner, a takeover during a copy, two copies, a restore and the retention. `CutCodecTest` has the format. `repro/kafka-topics/compacted_topic_grows.py` runs real processes.

**Cost.**

- The brokers serve the count, which is a quarter of the written records in a steady state, and each copy crosses the link. A new writer counts every compacted partition with over 1,000 offsets since its last copy.
- A restore with `preserve_offsets` fills a copy's unused offsets at [about 1,200 gaps and 118,000 offsets a second](kafka-restore.md), as after a seeding. For a topic with scattered live records, that is slower than loading its history was.
- A marker with parts has version 4, which earlier releases refuse. Upgrade the standbys and the commands with the agents.
- If the writer ends between a part's marker and its delta, and a standby also discards the upload, the source is seeded again.
