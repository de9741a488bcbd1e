# KB281: a returning standby reopens an acknowledged break (partly fixed)

**Found by** an independent test of the core, and repeated on real processes by a second one.

**Symptom.** A standby stopped while a clone took writes. The clone was stopped, `acknowledge` ran, and the other standbys and the coordinators restarted. When that standby returned,
the break had no last flagged cut again, and a wait stayed pending.

**Cause.** The standby had stored an earlier tail of the clone, and the break had only the hash of the last one.

**Fix.** An outdated agent's claim lists the hashes of the last 40 tails that it sent to each witness, and its break stores up to 120. The writer reports none of those again.
Comparing positions instead would also excuse other writes to the same image.

**Tests.** In `RepeatedLossScenarioTest`, `standbyWithAnEarlierTailOfACloneDoesNotReopenItsBreak` was an expected failure, and `otherWriteBelowTheReportedTailOfACloneIsFlagged`
guards the opposite case. One run of the original case on real processes passed.

**Cost.** Up to 1.2 KiB in a clone's claim and in its break, and 12 KiB of the topology for a source. Beyond that, new breaks store no hashes.

**What remains.** Without the hash, the writer still flags. A restarted agent of the clone does not know its predecessor's tails, and 120 further ones evict those from the break
(`standbyWithATailOfAnEarlierAgentOfACloneDoesNotReopenItsBreak`, an expected failure). Nodes of protocol 3 drop the hashes. The remedy, another `acknowledge`, has not been run.
