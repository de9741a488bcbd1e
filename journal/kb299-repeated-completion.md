# KB299: a command that was killed in `completeRestore` could not be repeated

**Found by** an independent test of clients and connectors.

**Symptom.** Each repetition of `restore` or `promote` reported a damaged output, if the connector had already moved or deleted its staging data.

**Cause.** The repetition verified all sources through `openSource`, and looked for empty ones there.

**Fix.** Before the first `completeRestore`, `restore.state` gets the optional field `completion`, which names the empty sources. Afterwards, only the sources of a connector with
`canVerifyCompletedRestore` are read, such as the stand-ins.

**Test.** `ConnectorCompletionTest.repeatsACompletionThatHasMovedTheData`.

**Cost.** One more synced write. For other connectors, only their own `completeRestore` can detect damage between the kill and the repetition.
An earlier release writes no such field, so repeat a command that it began with that release.
