# KB1303, KB1404: a write that is not backed up erases the context

**Found by** an independent tester of 8636c883.

**Symptom.** A thread wrote a ledger entry, an audit record to an unlisted topic, and a settlement. Unflagged cuts had the settlement without the entry, with no fault.

**Cause.** An acknowledged write replaced the dependencies that it carried by its position. No agent reads the audit record's token, so the chain ended there.
A database, a bucket's journal and a whole Kafka cluster that are not backed up had the same effect, in Java and in Python.

**Options.** The library never contacts the backup, so it cannot know what is backed up.

| Option | Verdict |
|---|---|
| The application lists the backed-up topics | A forgotten entry is the same bug, and the default must be right |
| The Kafka agent reads the tokens of unlisted topics | Needs more privileges, reads traffic that nobody wants backed up, and does nothing for another cluster or a database |
| An unknown stream makes every source propose again | Does not terminate, because the new ends have further such writes |
| Never replace a dependency on another stream | Every record has a position for each partition, and a lost position flags cuts until the process ends |
| **Keep a carried dependency for 60 s, and give it once to each other destination** | Chosen |

A cut lacks a dependency only if its source proposed before that dependency existed. So one that is older than the running closure needs no token, and the 60 s only have to exceed a closure.

**Fix.** `DependencyContext.startWrite(WriteDestination)` and `CarriedDependencies`. A destination is a topic, one run of a database server (clones share a stream id), or a bucket.

- A consumer adds the tokens of recent records, so a cause also passes through an unlisted topic.
- A Kafka transaction compares its dependencies for each topic, names its commit in each, and always stores a token with its offsets.
- An expired dependency is remembered, because two processes that exchange tokens would otherwise renew it for ever.

**Wrong guess.** At first an exported token had the carried dependencies as ordinary ones. An importer's wait was then refused for an S3 version or an audit position that a later write covers.
The encoding now marks them by a repeated entry, which readers of 8636c883 accept.

**Tests.** `CarriedDependenciesTest` has a seeded closure over random subsets of backed-up logs. `TrackedClientsTest`, `TrackingDataSourceTest` and the Python tests cover the wrappers.

**Cost.** Each dependency is stored once for each destination instead of once. An exported token can be about 5 KB longer. A consumer decodes the tokens of recent records.
A transaction with offsets takes one more record and flush. For 60 s, a position that the service has lost can flag one write to each destination.

**What remains.** A dependency beyond the limits in docs/reference/dependency-token.md is still dropped. So is one that reaches a reader through a database or bucket that is not backed up, or through an unlisted
topic whose earlier record in another partition had it. The write then counts as untracked, as before.

No bounded token can close that. A wrapper cannot tell which writes are backed up, and a store that is not backed up has no agent that could read its tokens. `UntrackedDependencyTest` has the expected failure, with 1,000 positions.
