# KB83: status and the dashboard omitted or misreported failures (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** An unknown backlog was "none", the chart showed one node's pause and forgot real outages, the age jumped backwards, and `status --watch --json` printed nothing without a standby.

**Cause.** The maximum skipped unknown backlogs; the history was that of one node; the banner added the elapsed time only after 3 s.

**Fix.** Each is corrected. The histories are combined by the least bound of each second, where another node's bound includes its neighbouring seconds, so that no spike is lost. The banner names the clock of its time, and a list's tooltip has all holds. **Open:** a dead stand-in or spare still shows nothing, because agents do not report either.

**Test.** `CombinedAgeHistoryTest` and `ListingCommandsTest.watchPrintsAJsonLineWhileNoStandbyAnswers`, which was an expected failure. `StatusBuilderTest` checks the unknown backlog. The banner's and the tooltip's changes have no test of their own.

**Cost.** A JSON line of `--watch` can now lack the other fields.
