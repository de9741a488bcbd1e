# Cuts on Kafka

The connector must turn a marker into the same records in any process (rule 29), keep transactions whole, and never put a group's offset ahead of its effects.
Facts about Kafka are from the 4.4.0 sources, and each has a test on a real broker.

## Reading

`KafkaConsumer` hides producer ids and control records, and `read_committed` stops at the last stable offset, behind which acknowledged writes wait for any open
transaction. So the connector sends Fetch requests itself, through the client library's `NetworkClient`, which keeps TLS and SASL. That class is not public API, and the
record classes moved to another package in 4.x, so the connector ships with one library version. The wrappers use only public API.

The ends come from ListOffsets, not from a fetch response: after an election only ListOffsets refuses a high watermark that may be lower than the old leader's. Each fetch names the
last batch's leader epoch, so the broker itself reports a truncated log, even one that has grown again.

Leader epochs alone were a wrong guess. They are unique only while the controllers keep their log: a whole cluster that returns to old disks uses them again. So a position also has its
last batch's CRC, which every new session compares.

A frozen leader closes no connection. A timeout short enough for the loss window would fail every large fetch, so a waiting call asks the other brokers every 200 ms whether its broker is fenced.

## Streams

| Option | Result |
|---|---|
| A configured stream for each partition | Adding a partition leaves acknowledged writes unprotected until somebody edits the file. The list can only be appended to, so `partitions = 8` cannot be raised |
| One stream, with a key for each batch | Retention would need a delete for each batch, when its offsets are already gone |
| A pool of streams, assigned in the marker | Chosen. It costs a hash for each unused stream in every manifest, so the default is 128 |

## Transactions

The design was to read `__transaction_state`. Under transaction version 2 (KIP-890) that is unnecessary: the producer epoch rises with each transaction, so a producer id and
an epoch name it in every partition, and its control records have the next epoch.

| Option | Result |
|---|---|
| Raise every partition to the transaction's control record | The restore would need no list. But a control record is written after newer records, so the termination argument of rule 26 fails. Not built |
| Decide by a prefix of `__transaction_state` | Another privilege, another internal format, 50 more positions, and a compacted log |
| Raise to the data records, and list the transaction as committed in the marker | Chosen |

A commit can be acknowledged before any partition has it. ListTransactions reports it as `PrepareCommit` until all have, so the connector asks that first and the logs second.
The test makes this state permanent with `max.message.bytes = 1`, which refuses the control records.

Under version 1 nothing in the logs links the parts. Counting control records fails, because a retried one is indistinguishable from that of a transaction without data in the partition.
[Another mechanism](#transactions-of-version-1) keeps those whole.

The design also missed that a commit is a write with its own dependencies. In *send, insert a row, commit*, the record's token lacks the row, and a consumer sees the record only after it.

| Where the commit's token goes | Result |
|---|---|
| The last record, held back until the commit | An application that waits for its acknowledgement would deadlock |
| The metadata of a fake group's offset | Two more round trips, a limit of 4 KB, and a group with a growing lag in every dashboard |
| A record in a topic of its own, only if the context has changed | Chosen. The operator must create one topic |

## Group offsets and settings

Polling OffsetFetch cannot give the offsets of exactly the transactions in a cut. Shipping `__consumer_offsets` as a stream would make each compaction of it a gap. So the connector
replays that log, and puts the result into the marker, as it does with settings. The position of 64 partitions and three groups took 1,735 bytes, and 2,059 with open transactions.

"Read the offsets before the ends" is not enough, because another agent reads the database's end at its own time. A cut therefore takes plain commits only below the previous cut's end of
that log, which precedes every proposal of this cut. A deletion of records waits one cut for the same reason. A dependency on a commit takes that commit alone, because a prefix would bring
other groups' commits.

That made each commit one closure older than the reported age (KB362). Three remedies were compared on paper. Reporting the previous closure's age adds 100 ms whenever a consumer runs. Letting the other sources read
their ends again after Kafka's proposal adds a whole round. The chosen one is a step before the first round, in which Kafka only reads the ends of `__consumer_offsets`. It cannot run before the epoch ends,
because the age starts there. The result returns through the leader with the closure's id, so a deposed leader's request cannot replace it by a later one.

After a group moves back, its earlier commit covers a dependency on the lower one. Including the lower commit is not enough, because a context keeps only the highest offset, so the token of the process that made both does
not name it. An extension therefore reads the commits that the cut lacks, and counts a dependency on a group with a lower one as untracked.

## On a running cluster

`PaymentClosureTest` writes a row and then a message, and a consumer stores the message's offset in another row before it commits that offset. Twenty cuts taken at arbitrary times all restored
without a dangling reference, but such a sample can miss a broken extension. The test now pauses each agent for a second, so that one proposal is far later than the other. With `extendMarker`
disabled, it fails.

## Time of a closure round

One broker with 64 partitions, 300-byte records, four producers with one shared context, and 100 rounds after 50 of warm-up. One run, on 32 cores at a load average of 20.

| Load | Proposal, p50 / p99 ms | Reading tokens | Extension |
|---|---|---|---|
| 18,000 records a second | 10.9 / 22.7 | 17.1 / 38.5 | 8.2 / 12.8 |
| 5,400 a second, in transactions of 25 | 19.6 / 37.0 | 14.3 / 23.5 | 14.5 / 52.8 |

The aim is a few milliseconds, so this is a miss. A proposal makes four round trips in sequence, and three more for each pass over transactions; they could be pipelined. Tokens are decoded for
each record, although a context repeats one until its next acknowledgement. The run did not call `readOpenEpoch`, so each proposal also fetched the whole epoch.

## Transactions of version 1

At first a cut could have part of such a transaction, and counted it as untracked. That is a wrong answer for a transfer between two topics, and librdkafka uses this protocol.

| Option | Result |
|---|---|
| Count each partition's committed runs, and align them with `__transaction_state` | Exact, but needs that log's privilege and format, and a starting point at which the counts are known. Not built |
| Flag each cut with such a commit | Makes the backup useless with one old client |
| Refuse `transaction.version` 1 | Does not help: a broker of version 2 still serves old clients |
| Raise every prefix to all commits of the producer, and prove that none is in progress | Chosen |

The proof: the coordinator reports no `PrepareCommit` for the producer, and high watermarks that are read afterwards have no commit of it beyond the prefixes. This passes newer records, so it need not end.
Only a producer whose commit was just included is examined, so it ends unless the producers commit again within each round. After 2 s the call fails, which costs age and no correctness.
Three producers that commit without a pause on three brokers pass `KafkaFailoverTest`.

## A commit that overtook its token

One run of `commitDependsOnWhatFollowedTheLastSend` on a loaded machine found no token record after a successful commit, and took 121 s, which is `delivery.timeout.ms`. The likely cause is in the client library: `Sender` evaluates
`accumulator.hasIncomplete()` before it calls `nextRequest`, so a `send` and a commit between the two let EndTxn go first. The wrapper now flushes the token record before it commits. `CommitTokenOrderTest` forces the race.
