# KB303: a renamed agent needed no takeover confirmation

**Found by** a review of the writer election. In the simulation, a clone whose agent has a new name and an empty directory starts a seeded generation without a takeover file.

**Cause.** `WriterFile` stores the last writer under the timeline and the agent's name. A vote for a new name has no predecessor, so `TakeoverConfirmation` and
`SourceInspection` have nothing to compare. The omitted comparison of log ends is derived from the code.

**Fix.** A name without an entry gets the newest last writer of its claim's source.

**Test.** `RenamedAgentScenarioTest.renamedAgentOnACloneNeedsAConfirmation` failed at that generation.

**Cost and limits.** A renamed agent on another host needs the takeover file. Unreported breaks and uncompared claims keep the former name.

**Second fix.** An independent test of the fix moved a source to another host under a new name, and then applied the first name again. That name started from its own old entry, so the former host
needed no confirmation, and its old disk caused a false `diverged`. `findWriter` now takes the source's newest writer under any name, by generation and then by saved cut.
`replacedHostNeedsAConfirmationWhenItsAgentNameIsReused` fails without that.
