# KB1306, KB1308, KB1851, KB1023, KB2210: gaps in the Kafka wrappers

**Found by** an independent tester of 8636c883. KB1023 is from the project's records, and KB2210 from a tester of the Python wrappers.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| KB1306 | A cut had a dead letter without its source record | Only the interceptor recorded reads, and it does not see the record of a `RecordDeserializationException` | `TrackedConsumer.poll` records it. Python records the offset of an end-of-partition event |
| KB1308 | A consumer with `read_committed` in the defaults of a `Properties` returned aborted records | `Map.forEach` omits the defaults | `ClientTracker` copies `propertyNames()` |
| KB1851 | A repeated `commitTransaction` committed without its token record | The commit counted as started before that record was sent | It counts as started after the flush |
| KB1023 | A serializer that refuses null failed the commit | The token record passed through the application's serializers | `TokenSkippingSerializer` |
| KB2210 | Python's commit of a failed transaction raised an error without `txn_requires_abort()` | The token record's error escaped | After a state error, the driver's commit runs and raises its own |
| Lead | Python accepted `acks=1` in `default.topic.config`, or with the prefix `topic.` | Only two spellings were checked | All are |

**Tests.** `TrackedClientsTest`, `KafkaClientTest` and `test_servers.py`. `WrappedMethodsTest` fails for a method of Kafka's clients that is neither overridden nor listed.

**Cost.** The serializers of a transactional producer get no plugin metrics.

**What remains.** A transactional producer still needs the topic `crosscut-commit-tokens`. [kafka-cuts](kafka-cuts.md#transactions) has the alternatives. A wrapper that created it would need a privilege that an application rarely has, and would override `auto.create.topics.enable = false`.
`KafkaSourceTest.transactionalProducerStartsWithoutTheTopic` is the expected failure.
