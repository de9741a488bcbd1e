# KB1953: a restore listed a source while another thread deleted it

**Found by** one failure of `RewindTest`.

**Cause.** `StandinRestoreTarget.listSourceNames` found a source's `layout`, and another source's thread renamed the directory before the read.

**Fix.** The listing and the rename exclude each other.

**Test.** `StandinRestoreTargetTest.sourceCanBeDeletedWhileAnotherThreadListsIt` starts the deletion inside that read, and continues once the deletion has ended or waits for the lock. Without the lock it fails with `NoSuchFileException`.
