# Two ordinary answers to a fetch counted as failures (KB1805, KB1807)

**Found by** an independent tester of 8636c883; KB1807 only by reading.

**KB1805.** A `consumer_byte_rate` quota prevented every seeding. A broker answers a throttled fetch without partitions, the connector failed, and the next attempt read the same bytes again. It now repeats only that
fetch, after the pause that the broker has asked for. That pause also delays the connection's other requests, so it no longer counts against their timeout. After two minutes without any answer, the error names the quota.

**KB1807.** `OFFSET_OUT_OF_RANGE` at or above the log's start made the source `diverged`. With tiered storage, a leader can give that answer for an offset that it has. It now proves a loss only beyond the high watermark or the leader's epoch,
and is otherwise retried. A log that was truncated and has grown again still fails the comparison of leader epochs. No broker with tiered storage was run.

**Test.** `LogReaderTest`, on a scripted broker.
