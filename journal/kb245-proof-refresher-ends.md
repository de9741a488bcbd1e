# KB245: one exception ended a client's checks of proofs

**Found** as a lead in a review, and reproduced only with an injected error.

**Symptom.** After one `OutOfMemoryError` in a tick, as when a thread cannot be created, `ProofRefresher` never ran again. The same tick advances the clock of the outage timeout.

**Cause.** A scheduled executor cancels a periodic task that throws, and reports nothing.

**Fix.** The error goes to the thread's handler for uncaught exceptions, and the ticks continue. A session whose thread could not start tries again with its next request.

**Test.** `StandinClientTest.proofRefresherContinuesAfterAFailedTick`, which fails without the fix. The failed start of a thread has none.

**Cost.** None.
