# KB18: two copies shipped one epoch differently

**Found** in the project's own records, and shown in the simulator.

**Symptom.** A writer's last markers reached one isolated standby. A clone continued with the other two, which stored other deltas for those epochs.

**Cause.** Without a write in between, no witness but that standby could tell the clone from a rebooted source.

**Fix.** Each claim names the journal's last marker, with its hash. A process that lacks the last writer's needs the votes of all three standbys, and so finds the conflict before it
ships. A first version compared only epochs, and failed because an agent places markers before its election. Reporting a break at once was rejected, because nothing need be lost.

**Test.** `CloneIsolationScenarioTest.twoCopiesDoNotShipDifferentDeltasForOneEpoch` was an expected failure.

**Cost and limits.** Such a process waits at least 2 s, and for an absent standby. If no other witness has heard of the markers, the bug remains, with an expected failure. Closing
that needs two coordinators to sync each marker before it is shipped, or all three standbys after every reboot of a source. Neither was built: the first delays every cut, and
the second stops the backup in a much more common case.
