# KB7: a paused reader confirmed a watermark that was on one disk

**Found by** the project's own records ([stale-reports.md](stale-reports.md)), and shown in the simulator only.

**Cause.** A reader repeats a read if one reporting node has connected to the other since the read began. It measured that with its own clock, which can omit a pause.

**Fix.** A report also has an id for each peer connection. The reader repeats the read unless it had seen those ids before it sent the query.

**Test.** `StaleReportScenarioTest`.

**Cost.** A reader's first read takes one more round trip. A standby of protocol 3 sends no ids, so its reports still rely on the clock.
