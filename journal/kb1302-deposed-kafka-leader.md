# A deposed Kafka leader looked fresh (KB1302)

**Found by** an independent tester of 8636c883. A broker that led every backed-up partition lost its connection to the controller. Status stayed `healthy` with an age of 777 ms,
and the restored cut lacked 100 records that the next leader had acknowledged 17 s earlier.

**Cause.** `ClusterClient.refreshLayout` asked only the known leaders for metadata. A deposed leader answers every request without an error.

**Fix.** The layout, which each proposal reads after its epoch has ended, now needs the answer of each leader and each of its in-sync replicas. A clean election chooses one of those, and a broker
publishes a leader epoch in its metadata before it acts in it. So if none reports a higher epoch, no other leader has acknowledged a record yet. A higher epoch names new brokers, which are asked in turn.
Brokers that report different ids for a topic fail the call, because their epochs are not comparable.

An eligible leader replica or an unclean election gives a successor outside that set. Waiting for such replicas would stop the cuts while any broker is down, so the bootstrap servers are
polled every 250 ms without waiting.

If the agent reaches only the deposed leader, and that was the only in-sync replica, no answer shows the change. So a leader whose in-sync replicas are no majority must also show that it receives the controller's log:
the offset in its ApiVersions response must have grown within 1.5 s (`ControllerContacts`). A controller appends a record every 500 ms, and replaces a leader only after `broker.session.timeout.ms`.
Cuts now stop if the controllers are down while half of a partition's replicas are out of sync, which no agent can tell from this case. A new session in that state waits up to 500 ms.
It assumes that a broker which receives the log is not far behind in it. A majority that is cut off together with the agent can still be replaced by an unclean election, or by a replica that has just rejoined.

| Alternative | Why not |
|---|---|
| Write a probe with `acks=all` | The connector only reads production |
| Ask the controller through DescribeQuorum | It needs a privilege on the cluster, shows a connection but not an applied epoch, and stops the cuts while production works without its controllers |
| A majority of the replicas | With `min.insync.replicas = 1`, a minority acknowledges records |

**Cost.** One concurrent request for each in-sync follower that leads nothing. If such a follower fails, cuts wait until it is fenced, as writes with `acks=all` do.

**Test.** `LeaderChangeTest`, on scripted brokers. `repro/kafka-topics/isolated_sole_replica_looks_fresh.py` has the sole replica on real ones.

## Two races whose fixes had no test

- **KB1952.** `LeaderChangeTest.firstEndOfANewLeaderIsDiscarded` returns a stale first end offset, as `Partition.fetchOffsetForTimestamp` can: its source reads the offset before the check of KIP-207.
- **KB1954.** `CommitTokenOrderTest` suspends the real client's sender thread between `hasIncomplete` and `nextRequest`. Without the wrapper's `flush`, the commit then succeeds without its token record.

**Expected failure.** `LeaderChangeTest.majorityWithoutAControllerIsOverruledByASuccessorThatWasNotInSync`. The agent can reach that successor, but asks it only if it is a bootstrap server.
