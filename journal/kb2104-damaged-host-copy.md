# KB2104: a failover host promoted a damaged warm copy

**Found by** an independent tester of the [failover tools](promises-failover.md).

**Symptom.** One bit flipped in a host's `copy/` after the host had started. `promote` exited with 0, production could not read a confirmed object, and the new timeline's seeding failed, although all standbys were intact.

**Cause.** `HostCopy` read the stored data once for each process, so that a promotion took constant time (rule 31).

**Fix.** The first cut that a promotion applies after following verifies the copy, before the fence, as `promote --output` does since [KB115](kb115-damaged-warm-copy.md). A periodic check would only shorten the exposure.

**Test.** `HostCopyTest.damageAfterTheFirstVerificationIsRepairedBeforeAPromotion`.

**Cost.** Each host reads its own copy in every promotion, so the time grows with the largest host's data, and rule 31 now bounds only the transfer. That time was not measured again.
