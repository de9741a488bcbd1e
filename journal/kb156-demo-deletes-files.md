# KB156. `demo --dir` deleted the user's files

**Found by** an independent test of the operator's tools.

**How it showed.** Plain files named `data` and `restores` were gone after the run.

**Cause.** The check of the directory allowed any plain file, and the clean-up deleted by name.

**Fix.** `demo`, `bench` and `local up` refuse a directory with any entry that a run would replace or delete.

**Tests.** All four cases of `LocalDirectoryTest.runRefusesAFileThatItWouldDeleteOrReplace` failed without the fix. The case passes.

**Cost.** None.
