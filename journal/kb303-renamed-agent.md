# KB303: a renamed agent needs no takeover confirmation

**Found by** a review of the writer election. In the simulation, a clone whose agent has a new name and an empty directory starts a seeded generation without a takeover file.

**Cause.** `WriterFile` stores the last writer under the timeline and the agent's name. A vote for a new name has no predecessor, so `TakeoverConfirmation` and
`SourceInspection` have nothing to compare. The omitted comparison of log ends is derived from the code.

**Open.** No fix has been built. `WriterRegistry` could select the predecessor by the claim's source. Unreported breaks and uncompared claims have the same key.

**Test.** `RenamedAgentScenarioTest.renamedAgentOnACloneNeedsAConfirmation` is expected to fail, at that generation.
