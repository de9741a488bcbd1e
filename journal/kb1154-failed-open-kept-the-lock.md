# KB1154: one flipped bit in a warm copy blocked the failover

**Found by** an independent tester of 8636c883.

**Symptom.** With a damaged manifest, `CURRENT` or table file, every `promote` and `follow` exited with "database-0 is in use".

**Cause.** The commands first open each source to compare its cut, and leave damage to the restore. That failed open kept the directory's lock, and the second open tried to take it again.

**Fix.** `StandinRestoreTarget.SourceDirectory` takes its lock once, and keeps a store only after the whole open has succeeded. Before, a failed `recoverStreams` also left a store that the next call returned unrecovered.

**Test.** `DamagedCopyTest.sourceThatFailedToOpenIsRestoredAgain` fails without the fix with that message. **Cost.** None.
