# A cached Kafka batch kept its whole response on the heap (KB2441)

**Found by** reading `BatchCache`.

**Cause.** A batch was a slice of its fetch response, but the cache counted only the slice. A response has 37 bytes for every partition, also an empty one. With 4,096 partitions and one small record in each fetch,
a batch that counts as 500 bytes keeps 150 KB, so by calculation 2,000 such fetches exhaust an agent's heap. With the default of 128 partitions it takes 60,000.

The cache also kept shipped batches until its 64 MiB were full. Each was promoted to the old generation, which caused a full collection of 130 to 270 ms every 35 s at 15,000 messages a second.

**Fix.** The cache copies a batch that is much smaller than its response, and the cursor discards each batch that a closed marker has and that it has shipped.

**Test.** `BatchCacheTest.cachedBatchDoesNotRetainItsResponse`.
