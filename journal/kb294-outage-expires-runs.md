# KB294: a long outage expires the list of runs

**Found by** narrowing an exemption of the simulation's check of rule 20, which excused any cut whose floor had passed the last list of runs. Not repeated on real processes.

**Symptom.** With a retention of 20 epochs, cuts stopped for 15 s. An older image took a row, and the cuts with the dependent message were then saved without a flag.

**Cause.** Every eighth delta lists the service's runs. Compaction deleted the last such delta and the row's position, so the standbys had no verdict for up to 7 cuts.

**Fix.** `ProofChecker` then reads the next list, if it is stored. That is the case when another source has stopped the cuts.

**Tests.** In `DependencyScenarioTest`, `writeToAnImageIsFlaggedAfterAnAgentOutageLongerThanTheRetention` failed without the fix. The case with the coordinators passes since that later fix.

**The rest** was fixed by a [run table in every base](untracked-writes.md). If the source itself shipped nothing, a cut could be saved before the next list arrived. Two other fixes were not built:
waiting for that list could stop full standbys, and a list in every delta costs up to 4 KiB for each epoch of an idle source.
