# KB230: a follower copied without a lease

**Found by** reading the fix of [KB169](kb169-lease-without-progress.md), and shown in the simulator only.

**How it showed.** A follower stalled until its cut had expired. When it continued, the floor kept moving, so each new base restarted its copy.

**Cause.** Every renewal named the expired cut and was refused. Only a finished copy changed that cut.

**Fix.** After a refusal, `LeaseRenewer` moves a follower's lease to the present floor.

**Test.** `ProtectionExpiryTest.followerThatContinuesAfterItsCutHasExpiredStopsTheFloor`.

**Cost.** That copy stops the floor, as a follower's first copy does.
