# KB289: the agent ignored a divergence that only `readTail` reported

**Found by** reading the code, and confirmed by a test.

**Symptom.** A connector threw `SourceDivergedException` once, from `readTail`. The agent did not report `diverged`.

**Cause.** `SourceInspection` caught the exception to claim without a tail, and relied on another call to throw it again.

**Fix.** The inspection records the divergence.

**Test.** `DamagedSourceLogTest.singleDivergenceOfReadTailIsReported` fails without the fix.

**Cost.** One such exception now needs a `reseed`, as it does in the other calls.
