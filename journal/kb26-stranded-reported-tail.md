# KB26: `stranded` called an incomplete list complete

**Found by** a review of the documented limits.

**Symptom.** A source disk that was rolled back, but had the newest marker, gave a list without later writes, and exit code 0.

**Cause.** `UnsavedMarkerReader` read only markers, although each standby stores the end of the log that the agent reports every 100 ms.

**Fix.** The query `ReadTails` returns the last writer's end, and those of uncompared claims from its location. `FinalCut` compares each with the listed log, also in a merge.

**Test.** `ReconciliationTest.diskFromBeforeTheReportedEndOfTheLogGivesAnIncompleteList`. It was an expected failure before the fix.

**Cost.** One query of protocol 4; a standby of protocol 3 is not asked. Writes that no standby heard of remain undetectable (KB21).
