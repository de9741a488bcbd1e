# KB1101, KB1102 and KB1155: an acknowledged loss returned

**Found by** independent testers of 8636c883.

**Symptom.** A stand-in was rolled back, reseeded and acknowledged. A later reseed or restart of an intact source sent an old dependency on the lost writes again, which opened a new break.
That needed a restart of the service between the image and the rollback (KB1101, KB1155), or an agent that kept running (KB1102).

**Cause.** A proof waives the writes of one run of the service. The break listed only the tail of the previous writer, which covers its last run. A running agent has no such tail, because a vote keeps the predecessor of its grant.

**Fix.** The six witnesses keep a `RunEnd` for each of the last 64 runs beside the last writer, and the writer keeps those of its own tails. While the source is diverged, `LostRuns` compares each with the log, and adds the absent
ones to the break and its alert with a second `ReportBreak`. A run can write after its last tail was read, so its waiver extends to the first tail of the next run. The withdrawal of a break still depends only on the writers' tails.

**Rejected.**

| Option | Why not |
|---|---|
| Waive every absent proof whose epoch precedes the reseed | A clone without an agent keeps an old epoch, so its later writes would flag nothing |
| Put the runs into the first report | The report would wait for a further read of a source that can be failing |
| Send the exact run table with each claim | Up to 1 KiB, sixty times a second, for each source |

**Tests.** `RepeatedLossScenarioTest.dependencyOnAnEarlierLostRunDoesNotReopenAnAcknowledgedBreak`, and `GenerationControllerTest.addsItsOwnLostRunsToTheBreakOfARunningAgent`.

**Cost and limits.** The file `writers` gains a field of up to 2 KiB for each source, which earlier releases ignore. A cut with such a waived dependency counts as untracked, like any below a waived position.
A run that no witness has seen, such as one from before the upgrade or while the agent was down, is not listed. A dependency on it opens a new break, which is the safe side.
