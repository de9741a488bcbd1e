# A Kafka backlog was fetched many times (KB1606)

**Found by** an independent tester of 8636c883. To ship 250 MB from 120 partitions, the agent read 11,696 MB from production.

**Cause.** Each fetch asked for 1 MiB of every partition, although a delta needs a few records. The cache of 64 MiB evicted the rest before the later deltas used it.

**Fix.** A fetch asks for what its scan probably needs, by the sizes in the partition's last fetch, or else for the partition's share of a quarter of the cache. A fixed share alone would cost a busy partition among
many idle ones a round trip for every few batches.

**Result.** In one run each of the tester's script, the agent read 11.3 times the records before this change, and 2.8 times after it.

**Test.** `BacklogReadTest`.

KB1304 and KB1602, in which an idle source fetched its last batches for every cut, had already ended when `TransferReader` stopped verifying an external source's marker again.

The remaining factor had two causes, the closures' own read of each batch and the broker's partial batches. [kafka-read-path.md](kafka-read-path.md) has their fix.
