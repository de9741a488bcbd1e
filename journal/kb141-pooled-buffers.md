# KB141. `restore` ran out of memory on large batches

**Found by** an independent test of the stand-ins.

**How it showed.** After an idle period, a cut with 90 batches of 400,000 deletes did not restore.

**Cause.** Idle epochs filled two pools with many small buffers. Each large batch took the next one, and returned it grown.

**Fix.** Both pools have a limit on their count and on the size of a buffer.

**Test.** `RestoreBufferTest`.

**Cost.** More allocation for batches over those limits. The effect on the speed of a restore was not measured.
