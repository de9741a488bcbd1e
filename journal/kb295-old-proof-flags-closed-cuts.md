# KB295: an old proof flags the last closed cut

**Found by** an independent test of the core. **Open.**

**Symptom.** A source lost its disk, and a process then imported a token from before the floor. Every restorable cut was flagged, also the held one, although each had that write.
Running clients did the same when a host returned with an old disk after an outage longer than the retention.

**Cause.** The service lacks the write, and compaction has deleted its fingerprint. `EarlierLossDetector` then reports an earlier loss, as [KB15](kb15-later-break-hides-loss.md) requires.

**Why no fix was built.** The standbys still know which run of the service wrote the position, but a snapshot with memory keeps its run. Accepting a proof of the same run would
leave unclosed cuts unflagged after such a snapshot, which is worse than a needless flag. Telling the two apart needs every fingerprint, for as long as any token exists.

**Test.** `ExpiredProofScenarioTest`, with a passing control.
