# KB163: a wait confirmed the read of a row that the cut lacked

**Found by** an independent test of the known source bugs.

**Symptom.** A scope read a promoted row, the service lost its disk ([KB25](kb25-empty-promoted-directory.md)), and the wait confirmed a cut without the row.

**Cause.** `ProofChecker` accepted every proof at position 0, where a promoted service already has data.

**Fix.** It accepts only the fingerprint of an empty log without comparison. A promoted service has another one at position 0, which is checked like any other.

**Test.** `PositionZeroProofTest.readOfPromotedDataNeedsACutWithThatData`, which gets `MATCHES` instead of `ABSENT` without the fix.

**Rerun.** The case and its control pass.

**Cost.** If the service was seeded at a later position, a wait for such a read ends as `UNPROVEN`, as for every position inside a seeded base.

**An independent test of the fix.** A read of promoted data at position 0 under dffd5f36 was confirmed after later writes and an upgrade, so plain use is not refused.
