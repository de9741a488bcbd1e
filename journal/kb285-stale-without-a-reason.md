# KB285: status was stale without a blocking stream

**Found by** an independent test of monitoring: up to a sixth of the samples of an overloaded catch-up were `stale` with no `blocking_streams`.

**Cause.** Status named only the sources whose next delta two standbys lacked. During a catch-up, that delta is often stored while its cut is not yet saved.

**Fix.** Status then explains the larger part of the age. If that is the lag of the slowest sources, it names them. Otherwise it names every stream, and says that the standbys have not yet saved the cut.

**Tests:** `StatusBuilderTest.namesTheSourceWithABacklogWhileTheNextCutIsStoredButUnsaved` and `namesAllStreamsWhenTheStandbysDoNotSaveTheStoredCuts`.

**Cost.** Slow standbys now set `crosscut_source_blocking` for every source. Without a proven age, a stored cut is not known to be overdue, so it names no stream.
