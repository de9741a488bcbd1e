# KB214: a clone's second incident flagged every cut since its first

**Found by** an independent test of the core.

**Symptom.** Cuts between the incidents became flagged, and no closed cut was held.

**Cause.** Each location had one break, whose renewal kept its last closed cut.

**Fix.** While a copy's tail is the [reported one](kb213-second-incident-unflagged.md) or in a saved cut, its last closed cut advances: in the writer, in the copy's own claims, and in
the proofs that its service signs. Writes that follow an acknowledged break then get a new one.

**Test.** `secondIncidentFlagsOnlyItsOwnCuts` and `cloneWithOnlyReportedWritesFlagsNothing` in `RepeatedLossScenarioTest`.

**Cost and limits.** One hold for each incident, and `LossEvidence.raiseClosedEpoch`, which has a default. If the copy writes before its agent reaches a standby, nothing dates those
writes, and the earlier break is renewed.
