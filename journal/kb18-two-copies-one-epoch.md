# KB18: two copies shipped one epoch differently

**Found** in the project's own records, and shown in the simulator.

**Symptom.** A writer's last markers reached one isolated standby. A clone continued with the other two, which stored other deltas for those epochs.

**Cause.** Without a write in between, no witness but that standby could tell the clone from a rebooted source.

**Fix.** Each claim names the journal's last marker, with its hash. A process that lacks the last writer's needs the votes of all three standbys, and so finds the conflict before it
ships. A first version compared only epochs, and failed because an agent places markers before its election. Reporting a break at once was rejected, because nothing need be lost.

**Test.** `CloneIsolationScenarioTest.twoCopiesDoNotShipDifferentDeltasForOneEpoch` was an expected failure.

**Second fix,** for markers of which no other witness has heard. Each claim names its boot id and the standbys that vote for it. After a reboot, a process compares its markers with
all that the last writer named, and until then the coordinators do not count its promise. Requiring all three after each reboot would stop the backup during any long repair of a standby.
`twoCopiesDoNotShipDifferentDeltasAlthoughNoCoordinatorHearsTheFirst` was an expected failure. Two further tests cover the remedy, and a standby that had failed earlier.

**Cost.** A process that lacks named markers waits at least 2 s, and for an absent standby. If a standby fails while a source host is down, or in the 2 s before, no cut is saved until
that standby starts, if necessary with an empty directory. Status names it.

**Limit.** A snapshot with memory keeps the boot id, and remains an expected failure. The reachable nodes see the same as after a crash of the agent and a standby, so a protocol can only wait
after each such crash, or delay each marker until two standbys have acknowledged its announcement. A standby that starts to vote after the last claim that others hear is not awaited either.
