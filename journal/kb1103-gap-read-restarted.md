# KB1103: a clone's writes blocked the first cut after a gap

**Found by** an independent tester of 8636c883.

**Symptom.** One source was seeded after a gap of thousands of epochs, while a refused clone of another took writes. No cut was saved until 85 s after the clone's last write.

**Cause.** The check of that cut reads the dependencies of the whole gap. The clone's alert changed the topology every 500 ms, and each change discarded the check and queued another read.

**Fix.** `GapReads` keeps that read, running or finished, while the cut is stored and unsaved, and has the same first epoch and generations. A topology change repeats only the queries, whose verdicts depend on the breaks.

**Test.** `GapReadsTest`. It tests that class only; no test in the repository has a gap that takes 500 ms to read.
