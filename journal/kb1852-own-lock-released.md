# KB1852: testing a lock of the same process released it

**Found by** an independent tester of 8636c883, through `SystemDisk`.

**Symptom.** After a second `tryLock` of a file in one process, another process could take its lock. An agent tests its own snapshot pins that way, so the service could have deleted one that was in use.

**Cause.** The failed attempt closed its descriptor, and closing any descriptor of a file releases the process's POSIX locks on it.

**Fix.** `ProcessLocks` keeps the device and inode of each locked file. `tryLock` and `awaitUnlock` do not open such a file.

**Test.** `FileLockTest.testingItsOwnLockDoesNotReleaseIt`.
