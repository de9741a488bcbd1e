# Deleting a Kafka topic was reported as a loss (KB1010)

**Found by** reading the project's records. The source became `diverged`, cuts stopped until `reseed`, and the following ones were flagged until `acknowledge`.

**Cause.** `KafkaSession` could not tell a deleted topic from one that old disks lack, and assumed the loss.

| Option | Verdict |
|---|---|
| Drop the topic in a delta | No gap. But a stream's offsets only grow, so a topic that is created again needs another stream, and a marker that is closed but not shipped still needs a seeding. Not built |
| A connection that outlives the topic proves a deletion | The failed fetch ends the session, and an agent can be down |
| **A new seeding, if the rest of the cluster is unchanged** | Chosen. Removing a topic from `topics` already had that result, but compared no log |

**Fix.** A marker has the offset of the controller's log, which a broker reports to any client as `finalizedFeaturesEpoch` (`KRaftMetadataCache.features` of 4.4). An absent or replaced topic is a divergence if that offset has fallen,
or if another log differs. Otherwise it is a `SourceTrimmedException`.

A topic that is created again has the same stream ids, so an idle context's old position would be missing, and flag a cut. The successor snapshot therefore remembers each deletion, with its time and the highest end.
A missing position that it explains counts as untracked, as one of an absent topic does. A wait for a token from before the deletion is never confirmed.

A second tester found that this still flagged a position beyond the last marker, which a context carried without its time over a minute later (KB2842). So a missing position of such a topic is now a loss only after an election that
can have lost records. The same false flag remains possible after one. A false token, or old disks that repeat a leader epoch, only count as untracked there.

**Tests.** Three cases of `KafkaSourceTest` replace the half of `recreatedTopicAndAnotherClusterHaveDiverged` that required the false loss. `repro/kafka-topics/deleted_topic_is_a_loss.py` runs real processes, and its control returns the broker to an old disk.
`ClosureRequestsTest` ignores the new request, as it does that for the settings.

**Cost.** The seeding leaves a gap. One more round trip each second. A few bytes at the end of a marker, which earlier releases ignore.

**What remains.** Old disks that lack only the topic pass for a deletion, if the controller's log has grown past the marker's offset before an agent connects; it was `diverged` before. A loss of unmarked records in a recreated topic,
below the deleted one's end, counts as untracked. The seeding after a real loss forgets the deletions.
