# KB129: `stranded --cut` listed nothing for a timeline without a saved cut

**Found by** an independent test of failover.

**Symptom.** With the cut that `promote` printed, the command listed 0 of 10 lost writes, and the merge refused its output.

**Cause.** That cut belongs to the preceding timeline, so no journal has its marker. The fallback listed only later epochs, and a promoted service writes in the cut's own.

**Fix.** The list starts at position 0 if the agent's stored topology adds the source after the cut, or if no marker was ever placed in a promoted directory. A merge accepts the printed epoch, and reports a list that starts at 0 although the standbys have a marker, or the reverse.

**Test.** `ReconciliationTest.printedCutListsTheWritesOfATimelineWithoutASavedCut`. It was an expected failure before the fix.

**Cost.** None.

**Rerun on 794c9a23.** The case passes in a copy that adds `--accept-timeline-loss` to the second promotion, as [KB111](kb111-timeline-backed-up-elsewhere.md) requires.
