# KB15: a later break hid an earlier, unnoticed loss

**Found** in the project's own records, and shown on real processes by an independent test of sources.

**Symptom.** The cuts between two losses stayed unflagged, including the held one.

**Cause.** The agent reported an older proof only if the later break's last closed cut lacked it. A compacted or seeded position has no verdict.

**Fix.** Without a verdict, the agent reports a proof that its service lacks. It also asks about a proof whose epoch follows that cut, but whose position does not.

**Test.** `LossEvidenceScenarioTest.proofFlagsTheCutsBeforeALaterBreakAlthoughItsPositionIsInABase` was an expected failure.

**Cost.** After a real rollback, an old token of a write that the backup has can flag closed cuts too, and needs another `acknowledge`.

**Rerun on 794c9a23.** The case passes in a copy with `--accept-flagged` and dffd5f36's client library for the payment. Today's library [sends a proof](kb11-write-dependencies.md), which flags the cuts before the trigger. The copy checks every held cut.
