# KB262: a warm copy continued from another backup

**Found by** reading the fix of [KB178](kb178-follower-of-another-backup.md).

**Cause.** Two backups of one cluster can have equal sequence ids and epochs, and a copy stored nothing else. So `promote` applied one backup's deltas to the other's data, unless a hash chain differed.

**Fix.** `restore.state` has the backup id. `follow`, `promote` and a resumed `restore` refuse a directory with data of another one.

**Test.** `ReplacedStandbysTest.warmCopyOfAnotherBackupWithTheSameGenerationIsRefused` fails without the fix.

**Cost.** After all three standbys are replaced, `follow` exits with 2 and needs a new directory; it would have copied everything again anyway. A directory of an earlier release takes the id of the first standbys that it uses.
