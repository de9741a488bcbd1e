# KB400: a late write that depends on a lost Kafka record looked tracked

**Found by** the developer of [the waits](external-waits.md). An unclean election drops a record that no marker has reached, and another record gets its offset. A write that depended on it counted as untracked
only for 5 s, because its token equalled that of the new record.

| Option | Result |
|---|---|
| A fingerprint of the record in the position | A closure keeps only a partition's highest position, so any other traffic hides the lost one |
| The leader epoch as the history | Exact for a consumer. Neither client library tells a producer the epoch of its record |
| A time in the history | A context that never writes gains an entry for each interval and partition |
| Doubt a range of offsets for ever | No bound on the lost records is known, and a guess counts ordinary writes |
| A time in the token's header | Earlier releases refuse such a token, and the closure's merges drop it |
| **A time for each topic, as a position that falls with time** | Chosen. Every merge, also of an earlier release, keeps the oldest |

**Fix.** Both wrappers add the time to `ObservationTimes`: the start of a send, or a consumed record's timestamp, because a consumer can have fetched it long before `poll` returns it. An acknowledged write removes
only the times of the observations before its start, so a busy context loses none and keeps none for ever. `KafkaSource` counts a position beyond the last verified offset as untracked if its topic's time precedes a possible loss.

It is counted and not flagged: the log has no evidence that anything was lost, and two elections between two cuts are usually harmless.

**Tests.** `KafkaSourceTest` had the expected failure. It now takes the token from a consumer, through an export, and also requires that the new record's token is tracked. `ObservationTimesTest` and `test_kafka.py` cover the contexts.

**Cost.** 18 bytes for each topic in a token. An agent of an earlier release takes the time for a missing group offset, so the backup must be upgraded before the wrappers. After a possible loss, a consumer that is behind,
or whose timestamps are those of old events, counts as untracked for up to 5 minutes.

**What remains.** The 5 s still apply to a wrapper of an earlier release, to a context's topics beyond 64, and to a record that a consumer has buffered for over 5 minutes or whose timestamp is in the future.

## Why it is not flagged

A producer learns only an offset. Take two runs in which its send starts before two elections and is acknowledged with offset 5. In one, the old leader has acknowledged it and lost it, and another producer has written offset 5.
In the other, the send was retried on the new leader. The tokens are equal, and so are the logs if the records are. A flag for both would be a false loss after every restart of a single broker.
A fingerprint of each record would differ, but a closure could not merge those, and a token would grow with every send.

For a consumer, a fix is left to try: its record has the leader epoch, which OffsetsForLeaderEpoch can check exactly. That would also end KB2563, because such a position needs no time. It was not built: a context that never writes
would gain a position for each partition and election, unless the wrappers also learn to drop those that a later record has confirmed. Letting an exported time expire is no fix, because it hides a real loss.

`UntrackedDependencyTest` has the expected failures of both.
