# KB1855: an unchecked exception of a connector ended the agent

**Found by** an independent tester of 8636c883, who read the code.

**Symptom.** A record that Kafka's decoder refuses would end the agent, and then its spare. Status would show an unreachable agent, and not the cause.

**Cause.** `SourceAdapter` converted only `IOException` and `UncheckedIOException` into a failure of the source.

**Fix.** It converts every `RuntimeException`, so the agent reports it and retries. A `UsageException` and a violated invariant still end the process; the latter has its own type for that.
`comparePositions` and `getMarker`, which do no I/O, are not covered.

**Test.** `ServerFailureTest.reportsAnUncheckedExceptionOfTheConnectorAndRetries` and `violatedInvariantAndUsageErrorStayFatal`.
