# KB1014: a read on a replica that no cut knew was confirmed after a failover

**Found by** reading, as the remainder of the first fix.

**Symptom.** A replica that `addresses` lacks connects after the last cut, and alone gets a commit. Another one is promoted. A client's position on the first was then present in the new WAL, so the cut was closed and a wait confirmed.

**Cause.** The survey counts only replicas that a probe has seen, and `findPresence` applied its result to every replica.

**Fix.** A position beyond the fork, on the old timeline, from a run that the marker does not list, is unverifiable. The write counts as untracked, and a wait is `UNPROVEN`.

**Why it is no flag.** A replica reports only a lower bound on its timeline. A listed one that has just restarted to follow the new primary gives the same position, until the agent reconnects. A flag would be a false loss after ordinary failovers.

**Test.** `FailoverTest.readOnAReplicaThatNoCutKnowsIsNotConfirmedAfterAFailover`.
