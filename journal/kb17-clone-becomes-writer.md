# KB17. An idle clone became the writer

**Found by** the project's own records.

**How it showed.** Status was `healthy` while the cuts lacked production's writes.

**Cause.** A process at another location was elected after 2 s without a competitor.

**Fix.** `TakeoverConfirmation`: with another host name or service address than the newest known writer, a process claims as `REFUSED` until an
operator creates a file. Its name hashes both locations, so a clone cannot inherit it. A command-line option would need a restart, and `reseed` a full
snapshot; neither was built.

**Test.** `CloneIsolationScenarioTest.idleCloneDoesNotReplaceAServingSourceWhoseAgentIsDown`. Scenarios with an intended takeover now create the file.

**Second fix.** A claim names the permanent MAC addresses of its host's network devices (`HostIdentity`). They are not on the disk, and a hypervisor gives a clone new ones.
A process that shares none with the last writer needs the confirmation too. The DMI UUID was rejected, because only root can read it.
`cloneOnAnotherMachineNeedsAConfirmationDespiteItsHostName` fails without it.

**Cost and limits.** A replaced or renamed host needs an operator, and so does one whose network devices were all replaced. A clone with the same host name and service address,
and the same MAC addresses or none, as in a container, remains an expected failure. Everything that it can read equals what a rebooted source reads, and its original sends
nothing. So any protocol that resumes after a reboot without an operator accepts it.
