# KB1215: settings that became unsafe after the agent's start were accepted

**Found by** an independent tester of 8636c883.

**Symptom.** PostgreSQL restarted with `fsync = off` and no limit on the slot. The running agent reconnected, and status stayed `healthy`.

**Cause.** The agent inspected the server only at its own start.

**Fix.** It calls `ServerInspection.inspectConnectedServer` after each reconnection, and every 10 s because both settings can be reloaded. An error stops the cuts until it is corrected, and status and the log name it.
Kafka's connector reads its topics' settings with each marker. S3's checks its lifecycle rules and both topics on another thread, and returns the last finished result, because Kafka's admin client can wait for any silent broker.
So it reports a change within 20 s, for five requests every 10 s. It skips what it cannot read: a stale report of an outage would stop cuts that work again.

**Rejected.** Repeating the whole inspection would contact every listed server, so a failover would wait for the timeout of the lost one.

**Test.** `ServerFailureTest.refusesAServerWhoseSettingsBecomeUnsafe`, and `ProductionLoadTest` for the connector. For S3, `S3InspectionTest.settingsThatChangeAfterTheStartAreNamedUntilTheyAreCorrected`.
