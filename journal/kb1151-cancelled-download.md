# KB1151: a cancelled download writes to the application's stream

**Found by** an independent tester of 8636c883.

**Symptom.** An application cancelled a slow `download` of 20 KB, reset its buffer and repeated it. The buffer then had 40 KB.

**Cause.** The transfer checked for cancellation only between the chunks of a blob, and not before it wrote the content of a lookup's reply.

**Fix.** It checks before each write, and an upload before each read. Cancelling also ends the wait for the lookup.

**Test.** `StandinClientTest.cancelledDownloadWritesNothingAfterItsLookup`.

**What remains.** A write that has passed its check can finish. Waiting for it would block `cancel` on a stream that blocks.
