# KB2106: a rebuilt source applied a resent write again

**Found by** an independent tester of the [failover tools](promises-failover.md).

**Symptom.** A `publish` lost its reply, the queue was rebuilt with that message, and the client's resend added it a second time.

**Cause.** The backup has no session results, and the rebuilt store did not record that. A promotion is safe, because its timeline refuses earlier clients.

**Fix.** The rebuild marks all earlier results as expired, so such a resend fails with `SESSION_EXPIRED`.

**Test.** `ResendTest.rebuiltServerDoesNotExecuteAResentWriteAgain`.

**Cost.** A client names its resends by a log position, and the new log restarts at 0, so the mark cannot end. On a rebuilt directory, a resent write that never arrived fails in the same way if its session has no earlier result.
An id of the log in the handshake would end that, and needs a new wire format.
