# The Python wrappers

| Question | Options | Choice |
|---|---|---|
| The Kafka client | kafka-python; confluent-kafka | confluent-kafka, which has transactions with offsets and can be subclassed. It uses transaction version 1, so that had to be [made whole](kafka-cuts.md#transactions-of-version-1) first |
| psycopg | Override its private generators, for one round trip; subclass its public classes | The public classes. A commit costs two more round trips, and no minor release breaks the wrapper |
| Classifying SQL | A parser, as pgjdbc has; the first keyword | The keyword. Anything unrecognized, or with a semicolon inside, stores the token first, which is safe for any text |
| A commit's token in Kafka | Only if the context has changed, as in Java; always | Always. Delivery reports arrive only during `poll`, so at the commit the wrapper cannot know what the records have replaced. That record also names the commit |
| boto3 | A proxy; event hooks | Hooks, which paginators and managed transfers also pass. Those transfers use threads without the caller's `contextvars`, so the wrapper merges the contexts around them |
| The test | Assert the tokens' bytes; restore | Restore. Each write follows the read of an object that no listing finds, so only a token that the agent has understood brings it into the cut |

## A run against killed clients

One run of about three minutes on a machine with a load average of 70 to 140, with PostgreSQL, one broker and MinIO. It is not part of the tests.

Four Python clients made payments: a put or multipart upload, overwrites of a private and a shared key, a read of the shared one, deletes, rows, and a message or a transaction over two partitions of a compacted topic. Beside
them ran a consumer, a writer without wrappers, and a client that kept a transaction open in Kafka and in PostgreSQL for 70 s. Each was killed and restarted at random. MinIO was restarted twice and the broker once, two agents
were killed, one was paused, and two sources were reseeded. Compaction overtook the backup once, which caused a third reseed.

All 218 reported payments were confirmed by a wait, and no cut was flagged. Thirteen cuts were restored, including the first after each gap. None had a dangling reference, a partial or open transaction, or lacked a confirmed payment.
The load was low, because the clients started slowly.
