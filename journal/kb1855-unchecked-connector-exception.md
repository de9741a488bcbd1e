# KB1855: an unchecked exception of a connector ended the agent

**Found by** an independent tester of 8636c883, who read the code.

**Symptom.** A record that Kafka's decoder refuses would end the agent, and then its spare. Status would show an unreachable agent, and not the cause.

**Cause.** `SourceAdapter` converted only `IOException` and `UncheckedIOException` into a failure of the source.

**Fix.** It converts every `RuntimeException`, so the agent reports it and retries. A `UsageException` and a violated invariant still end the process; the latter has its own type for that.
A failure of a snapshot's `getMarker` or of `recordStoredUpload` is retried too, and one of `releaseWriterState` is logged.
`comparePositions` is not covered. Only the election of a source that places its own markers calls it, with two tails that this source has returned; the stand-ins cannot throw there.

**Test.** `ServerFailureTest.reportsAnUncheckedExceptionOfTheConnectorAndRetries` `reportsAnUncheckedExceptionOfASnapshotsMarkerAndRetries` and `violatedInvariantAndUsageErrorStayFatal`;
`SourceWarmUpTest.spareSurvivesAnUncheckedExceptionWhileItReleasesTheWritersState`. `recordStoredUpload` has no test.
