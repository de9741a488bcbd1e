# KB1215: settings that became unsafe after the agent's start were accepted

**Found by** an independent tester of 8636c883.

**Symptom.** PostgreSQL restarted with `fsync = off` and no limit on the slot. The running agent reconnected, and status stayed `healthy`.

**Cause.** The agent inspected the server only at its own start.

**Fix.** It calls `ServerInspection.inspectConnectedServer` after each reconnection, and every 10 s because both settings can be reloaded. An error stops the cuts until it is corrected, and status and the log name it.
Only PostgreSQL implements the method. Kafka's connector reads its topics' settings with each marker. S3's lifecycle rules and the settings of its journal topic are still inspected only at the start.

**Rejected.** Repeating the whole inspection would contact every listed server, so a failover would wait for the timeout of the lost one.

**Test.** `ServerFailureTest.refusesAServerWhoseSettingsBecomeUnsafe`, and `ProductionLoadTest` for the connector.
