# KB2204: an imported token passes for a new one

**Found by** a tester of the waits for external services.

**Symptom.** Kafka lost a record, and used its offset again. After `reseed` and `acknowledge`, a worker imported the producer's token, and its wait was confirmed.

**Cause.** A plain token has no time, and the context dated its dependencies by the import.

**Fix.** A wait token starts at time 0 until a write has carried every import, in Java and Python. A time in the exported text would make the libraries of 8636c883 refuse it.

**Tests.** `DependencyContextTest` and `test_tokens.py`.

**Cost.** Once a backup has had a loss, a context that imports or merges a token and waits without a write is always refused. It must get the writer's wait token instead.
