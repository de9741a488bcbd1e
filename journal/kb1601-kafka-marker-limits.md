# The remedies for a Kafka marker's limits did not work (KB1601, KB1312)

**Found by** an independent tester of 8636c883.

## KB1601

About 150 groups on 64 partitions exceed a marker's 64 KiB. The error says to delete unused groups, but it repeated with no group left, even after a restart.

**Cause.** A cut takes plain commits only up to a point that precedes every source's proposal. While no cut closes, that point need not move, so the deletions stayed behind it.

**Fix.** A state that is too large also takes the deletions up to the log's present end. A deletion has no effects that it could be ahead of. Taking later commits too could put a group ahead of its effects,
because the other sources have already proposed. The limit itself remains.

## KB1312

Raising `max_partitions` in the file ended a healthy agent, before `topology apply` could be run.

**Cause.** The source sized its markers by the reloaded file, and the agent refuses a stream that the topology lacks.

**Fix.** The source implements `TopologyBinding`, and sizes markers and snapshots by the committed streams. Dropping the surplus positions in the agent would have left the seeding, and a partition in a surplus stream, to end it.

**Test.** `MarkerLimitTest`.
