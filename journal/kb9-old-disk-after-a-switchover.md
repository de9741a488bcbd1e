# KB9: an old disk takes writes after a planned switchover (open)

**Found by** the project's own records, and shown by an independent test.

**No protocol that keeps P5 can fix it.** Let S be the state of a source host at a moment when it takes writes and no switchover has begun.

1. In one execution the host restarts from S, and reaches no backup node. P5 requires it to acknowledge a new client's write.
2. In another, a switchover finishes first. The host then restarts from a copy of S, and reaches no backup node.

The switchover cannot change the copy, so the host has the same bytes and inputs in both. The first outage can last as long as the second, so its clocks agree too.
It therefore acknowledges the write in both. A lease, or a permission for each boot, refuses it in both, which turns a link outage into an outage of production. Only a fence
outside the host and the backup helps: stop the old services, or remove their addresses.

The proof also covers a host that can reach the standbys: their answer takes 80 ms, and P5 allows 5.

**A built attempt** was the permission for each boot. `CommitLog.startRun` sealed every admitted source that had a new control block, and the agent unsealed it after two standbys had answered. The
test of this bug passed. But an intact service refused writes after an ordinary reboot, for all of the 15 s in which its agent was down. That failed the P5 checks in `WriteAvailabilityScenarioTest` and
`AdmissionTest`, and six cases of `OldSourceDiskScenarioTest`. The change was discarded.

No write that it takes can be confirmed by `wait`, and `stranded` lists them. Its agent seals it on reaching a standby, [also a refused one](kb237-refused-clone-not-sealed.md).

**Test.** `WriteAvailabilityScenarioTest.diskFromBeforeAFinishedSwitchoverTakesNoWriteBeforeItsAgentStarts`, which is expected to fail.
