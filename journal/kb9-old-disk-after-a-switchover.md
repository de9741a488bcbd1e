# KB9: an old disk takes writes after a planned switchover (open)

**Found by** the project's own records, and shown by an independent test.

**Why it stays open.** Compare two executions. In one, a source host reboots while the link is down. In the other, it returns with a copy of that same disk after a switchover,
and the link is down too. The host has the same bytes and receives no message in both. P5 requires it to take writes in the first, so it does in the second.

Closing it means that every rebooted service waits for the backup, which turns a link outage into an outage of production. No write that it takes can be confirmed by `wait`, and `stranded` lists them.

**Test.** `WriteAvailabilityScenarioTest.diskFromBeforeAFinishedSwitchoverTakesNoWriteBeforeItsAgentStarts`, which is expected to fail.
