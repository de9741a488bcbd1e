# KB106: a replaced standby filled with expired data

**Found by** an independent test of the standbys.

**Symptom.** A standby that fetched bases more slowly than its peers replaced them stayed `full`, also after the writes had stopped.

**Cause.** `ExpiryRules` deleted deltas and incomplete bases only behind a complete local base.

**Fix.** A full node that cannot reproduce the floor asks its peers for their start of it (`PeerBases`), and deletes what a peer's complete base replaces.
The floor alone is not enough evidence: until some node has finished that base, the old data may be the only intact copy of a frame.

**Test.** `DiskCapacityScenarioTest.replacesExpiredDataWithThePeersBase`; without the fix the third standby never catches up.

**Rerun.** The case passes.

**Cost.** One `ReadStart` a second for each such source, which protocol version 3 already answers.

**An independent test of the fix** read the deletion rules and found no fault. It did not run a replacement.
