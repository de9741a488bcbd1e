# A Kafka marker above 64 KiB stopped the cuts (KB1029, KB2442)

## KB1029

**Found by** reading, and by an independent tester of 8636c883 with 150 groups on 64 partitions. 4,096 partitions and 1,000 groups of 64 partitions took 470,722 bytes, so the source could not even be seeded.

**Cause.** One position has the whole state, and a position had at most 64 KiB.

**Fix.** A position has up to 1 MiB, and a state with over 1,024 partitions and offsets is compressed (version 3). The limit also applies before compression, because an agent keeps a few decoded states.
A delta stores the marker's own bytes, so no release has to repeat another's encoding.

| Option | Result |
|---|---|
| Spread the state over the streams' positions | The limit would depend on `max_partitions`, and `comparePositions` and `describePosition` see one position. Not built |
| Ship the groups' offsets as records, outside the marker | It has no limit, and ships only changes. But a marker would no longer determine its delta once `__consumer_offsets` is compacted, and a wait could not answer from a marker. Not built |
| A larger, compressed position | Chosen. Every cut still has the whole state, in the Raft log and twice on the link |

**Still open.** About 150,000 offsets fill a marker, so 1,000 groups that each consume all of 4,096 partitions stop the cuts.

**Tests.** `CutCodecTest`, `MarkerLimitTest`. The latter's test of KB1601 now exceeds the new limit; it is otherwise unchanged.

## KB2442

**Found by** the load test of that fix: a coordinator's live heap rose by 9 MB every 29 s, until the next Raft snapshot.

**Cause.** The Raft log is on the heap, and only 2,048 entries caused a snapshot. By calculation, markers of 200 KB in all, from one source or several, would exhaust the 256 MB of all three coordinators.

**Fix.** 32 MiB of applied commands also cause a snapshot. MicroRaft keeps the last 204 entries beyond it, so markers of about 2 MiB in all would still exhaust the heap.

**Test.** `LibraryLimitsTest.largeCommandsCauseASnapshotLongBeforeTheirCountDoes`.
