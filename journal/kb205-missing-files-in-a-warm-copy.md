# KB205: missing files in a warm copy escaped its verification

**Found by** an independent test of the [fix of KB115](kb115-damaged-warm-copy.md).

**Symptom.** A source had lost its `layout` file, and had a flipped bit in an object or a row. `promote` exited with 0, and `dump` failed a
checksum. With the file, the source was restored again. A missing MANIFEST or value file, or a truncated `layout`, made `promote` exit with 1
before the fence, without a remedy.

**Cause.** Only the sources that the target listed were verified, and it lists a source by its `layout`. RocksDB reports those two missing
files as I/O errors, not as corruption.

**Fix.** `Restorer` verifies every source of the plan that has stored progress. A damaged `layout` is rewritten. `RestoredStore` checks that the
MANIFEST and all live files exist, and also reports damage that it meets while reading its progress or repeating trims.

**Tests.** `DamagedCopyTest.sourceWithoutAnIntactLayoutIsVerified` and the MANIFEST row of `damagedSourceIsRestoredAgain` failed without the
fix. The row for a deleted value file came with the fix; that failure was seen with real processes. All eight damaged copies of that run now equal a cold restore.

**Cost.** One `stat` call for each file of a store. No format changes.
