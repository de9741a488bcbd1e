# KB2502: puts of a busy process lost their tokens

**Found by** the [load test of the wrappers](wrapper-speed.md). Without a fault, 23 to 89 of 1,600 puts had no token at a tenth of the peak, and nearly all at the peak. The agent reads such an object as untracked.

**Cause.** A token that exceeds S3's metadata is journaled as an intent. The put then took the context's next token, which other threads had filled again in the meantime.

**Fix.** That put stores only the intent's position, which covers all that preceded the call. No run had a put without a token afterwards. The Python wrapper had the same mistake, and has the same fix.

**Test.** `S3TrackerTest.putStaysTrackedIfOtherThreadsFillTheContextDuringItsIntent`.
