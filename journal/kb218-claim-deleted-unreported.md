# KB218: the writer deleted a stored claim that it had never reported

**Found by** an independent test of the fix of [KB122](kb122-link-outage-evidence.md).

**Symptom.** A clone took a row during a link outage, and the coordinators were down when the link returned. No cut was ever flagged.

**Cause.** The agent had compared the claim before it was the writer, and discarded the result. It later told the coordinators that the claim was compared.

**Fix.** A ballot keeps its competitors, also without a connection, until the process has compared them as the writer. Only then may a claim delete them. Recording them earlier
was rejected, because a copy would then report its original.

**Test.** `LinkOutageEvidenceScenarioTest.writesOfACloneAreFlaggedAlthoughTheCoordinatorsAreDownWhenTheLinkReturns`.

**Cost and limits.** None in normal operation. If the agent restarts too, only the coordinators have the claim, and the flag follows their return.
