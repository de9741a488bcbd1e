# KB17. An idle clone became the writer

**Found by** the project's own records.

**How it showed.** Status was `healthy` while the cuts lacked production's writes.

**Cause.** A process at another location was elected after 2 s without a competitor.

**Fix.** `TakeoverConfirmation`: with another host name or service address than the newest known writer, a process claims as `REFUSED` until an
operator creates a file. Its name hashes both locations, so a clone cannot inherit it. A command-line option would need a restart, and `reseed` a full
snapshot; neither was built.

**Test.** `CloneIsolationScenarioTest.idleCloneDoesNotReplaceAServingSourceWhoseAgentIsDown`. Scenarios with an intended takeover now create the file.

**Cost and limits.** A replaced or renamed host needs an operator. A clone with the same host name and address sends the same messages as a rebooted
source, so only a confirmation of every reboot would stop it. That case remains an expected failure.
