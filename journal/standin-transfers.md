# Two-phase commit for transfers

**Problem.** A transfer inserts rows on several shards. It must stay atomic when its driver or a server dies, in live
reads, and in any cut. These options were reasoned through, not measured.

## Who drives

| Option | Verdict |
|---|---|
| The decision shard's server | The client's request would stay open over several round trips, so a session's writes would finish out of order and one slow shard would widen its deduplication window. Recovery is needed anyway |
| The client, with servers as the fallback | Chosen. Every step is an ordinary deduplicated write that never waits. A server recovers through the same client class, so its messages carry tokens without further code |

## How an abort is remembered

The first design prepared all shards in parallel and let the first `commit` or `abort` record on the decision shard
win. An abort record can then never be deleted: a paused driver may send `commit` afterwards, and half of the transfer
would appear.

Making the decision conditional on the decision shard's own prepare removes the record, since aborting is deleting that
prepare. That is still wrong with parallel prepares. Shard B can time out and hear "no prepare, so aborted" before the
decision shard's prepare has arrived, and the driver then commits. So the decision shard is prepared first. It costs one
round trip, which is won back by putting that shard's rows into the decision record. A transfer is four round trips.

## Reads and conflicting writes

The decision shard shows its rows before the others have committed. A read of a prepared key therefore waits. A scan
waits only for the prepares that exist when it starts, or a busy shard would starve it. Removing the wait fails
`DatabaseTest.readerNeverSeesHalfOfTransfer`.

A write to a prepared key is refused instead of queued, which keeps the commit thread free of waits and deadlocks.
Transfers insert unique keys, so this is rare. It also means that a restore can commit a prepare last: no later write
to its keys can exist.

A refusal is not logged, so a retry may succeed. That opened a hole: a copy of the request on the client's old connection
could succeed after the client had seen the refusal on the new one. A handshake now closes the session's earlier
connection, and the commit thread drops the requests of closed connections.

## The resulting protocol

The client drives a two-phase commit with presumed abort. The shard of the first row is the decision shard.

| Step | Record |
|---|---|
| 1. Prepare the decision shard, then the others | Puts the prepare, which locks its keys |
| 2. Decide, if the decision shard's prepare still exists | Puts the decision and that shard's rows; deletes its prepare |
| 3. Commit the other shards | Puts the rows; deletes the prepare |
| 4. Delete the decision | |

A read of a locked key, or a scan of its shard, waits for the outcome, or fails after the client's outage timeout, but at least 10 s. A scan then waits once more, for the transfers
that were prepared meanwhile, and returns those that had all their locks at its snapshot. It takes a new snapshot if a server has finished one of them. A server that has had a prepare or a decision for
3 s takes over: it aborts an undecided transfer, by deleting the decision shard's prepare, or finishes a decided one.
A driver that was only slow then starts again under a new transaction id, with a lease of three times the last attempt. The lease ends early when
its connection closes or is silent for 3 s. A client runs up to 8,192 transfers or 32 MiB on one set of servers, and queues the rest.

A restore ends by committing each prepare whose decision is in the cut, aborting the others and deleting the decisions.
