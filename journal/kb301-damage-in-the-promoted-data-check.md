# KB301: a promoted source stayed `source_damaged`

**Found by** an independent test of clients and connectors. It was a regression of [KB199](kb199-empty-promoted-connector.md).

**Symptom.** After one `SourceDamagedException` in `PromotedDataCheck`, status stayed `degraded` while cuts were saved.

**Cause.** Only a seeding clears reported damage, and none follows that check.

**Fix.** The check reports an ordinary failure. The agent is `source_failing` with the connector's message, places no marker, and retries until the read succeeds.

**Test.** `CommittedStreamsTest.promotedSourceRecoversOnceItsDamageIsRepaired`.

**Cost.** Lasting damage of the first record shows as `source_failing` instead of `source_damaged`.
