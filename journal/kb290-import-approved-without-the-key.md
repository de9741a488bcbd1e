# KB290: a stand-in without an enforced key approved a forged import

**Found by** reading the code, and confirmed by a test.

**Symptom.** One scope imported a forged token, and its process read from a stand-in without an enforced key. Services with the key then refused the writes of every scope of that process.
A read adopts no epoch, so the coordinators had none to skip.

**Cause.** The stand-in answered `ImportCheck` with every epoch that it would accept, and the client merges that answer like a reply's clock.

**Fix.** Without an enforced key, a stand-in sends no verdict on epochs that it has not reached. It keeps the connection's last list of imports, and checks it at the next write.

**Tests.** `EpochAuthenticationTest.serviceWithoutAnEnforcedKeyApprovesNoImport` and `importsFromBeforeTheKeyAreVerifiedAtTheNextWrite` fail without the fix.

**Cost.** Without a key, imports stay unverified for longer, and lengthen tokens. A write to such a stand-in still adopts a forged import that no other service has rejected (KB51).
