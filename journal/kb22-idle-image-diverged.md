# KB22. An idle image reported a break

**Found by** the project's own records.

**How it showed.** Status showed `diverged`, or a promotion was flagged, although nothing was lost.

**Cause.** The image was elected while its source was down, and claimed a break from its oldest marker on.

**Fix.** It needs the [confirmation](kb17-clone-becomes-writer.md). Its claimed break starts after the newest cut in which `ForkDetector` has found
its log.

**Test.** `CloneIsolationScenarioTest.idleOlderImageReportsNoBreakWhileTheSourceIsDown`, which also promotes.

**Cost and limits.** An old disk on a new host shows `diverged` only after the confirmation. Other MAC addresses count as a new host
(`olderImageOnAnotherMachineReportsNoBreakDespiteItsHostName`). An image that differs in nothing has the bytes and inputs of a rolled-back source, whose break
any protocol must report; that case remains an expected failure.
