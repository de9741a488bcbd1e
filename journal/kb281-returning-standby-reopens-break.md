# KB281: a returning standby reopens an acknowledged break (open)

**Found by** an independent test of the core, and repeated on real processes by a second one.

**Symptom.** A standby stopped while a clone took writes. The clone was stopped, `acknowledge` ran, and the other standbys and the coordinators restarted. When that standby returned,
the break had no last flagged cut again, and a wait stayed pending. That happened in both runs, and not in one where the standby stopped after the clone.

**Suspected cause.** The standby has stored an earlier tail of the clone, and the writer knows only the hash of the last one ([KB255](kb255-expired-break-hides-loss.md)).

**Open.** No fix has been attempted. `RepeatedLossScenarioTest.standbyWithAnEarlierTailOfACloneDoesNotReopenItsBreak` is its expected failure. The remedy, another `acknowledge`, has not been run.
