# KB34: production waited for the backup (partly fixed)

**Found by** the project's own records.

**Symptom.** A service with all its data, but without both `admission` files, answered `NOT_ADMITTED` until its agent reached the coordinators and the standbys.

**Fix.** Admission states that a committed topology has the streams, and that the clock is past their first epoch. The last marker in the agent's journal proves both. The service
therefore serves if that marker is of its own log and has all its streams. The agent's identity must have this timeline, which also shows that the agent reads dependencies.

**Test.** `LostAdmissionTest`. The expected failure in `WriteAvailabilityScenarioTest` now also loses the agent's directory.

**What remains, and why.**

| Case | Serving it could give |
|---|---|
| An empty disk | A wrong answer. A new source and a replaced disk have the same files, and only the backup can tell them apart. The latter would report acknowledged rows as absent, and reuse queue offsets |
| A new stream | An unclosed cut. The coordinators may have opened epochs without the stream, and a dependent write to another service can fall into one. The alternative is to save none of those cuts, so that one edited file would stop the backup |
| Neither `admission` file, and no such marker | The same for a stream without records. For one with records, a further copy of the admission would do; none has been built |
