# KB1506 and KB1210: a lost agent directory was reported as lost writes

**Found by** independent testers of 8636c883.

**Symptom.** A PostgreSQL agent with an empty directory reported a divergence. On another host, it also flagged every retained cut.

**Cause.** `HistoryGuard` took a marker that the journal lacked for a rollback of the host, unless the service stored its own progress.

**Fix.** The takeover of external sources has since made their journal a cache of the coordinators' markers (rule 29), so no further change was needed.

**Test.** `ExternalSimulationTest.losesAtMost500MsWithTheHostOfAWriter` with `EMPTY_DISK` and `OLD_DISK`, and the mutant `rule-29-empty-journal-reseeds`.

**The reproduction** of KB1506 waits for the name of a takeover file and creates that file. An external source's agent no longer asks for one, so those two lines were removed from a copy. The other host name, the empty
directory and the check are unchanged.
