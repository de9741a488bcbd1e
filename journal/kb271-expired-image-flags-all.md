# KB271: a replacement from an expired image flagged every cut

**Found by** an independent test of the core.

**Symptom.** A lost host was replaced from an image older than the floor. Every cut was flagged, the floor was held, and the cuts with later confirmed writes expired after the reseed.

**Cause.** A base has no fingerprints, so `ForkDetector` could not find the image's log in the backup. `AutomaticHolds` then replaced the expired last closed cut by the floor.

**Fix.** Without a fingerprint, the run at that position decides, for the log that the agent found at its start. If the last closed cut has expired nevertheless, and there is no provisional
hold, the generation's newest cut is held.

**Test.** `ClosedCutHoldScenarioTest.replacementFromAnExpiredImageHoldsTheConfirmedWrites`, and `SubstituteHoldTest`.

**Cost and limits.** A clone of the memory keeps its run. If it wrote at compacted positions before its agent started, only its clients' proofs flag the earlier cuts. An image from before the source's last 256 runs
still flags every cut, and so does one that has taken writes, which nothing dates. Since [flags come from content](flags-from-content.md), that holds only for untracked writes, which have no test: `expiredImageWithOwnWritesLeavesAnUnflaggedCut` passes.
