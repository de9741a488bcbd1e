# KB2101 to KB2103: a rebuild kept stale data, aborted a committed transfer, or was not backed up

**Found by** an independent tester of the [failover tools](promises-failover.md).

## KB2101

**Symptom.** A source was rebuilt, but its original host returned and stayed in use. After that host's next failure, the same command exited with 0 and restored nothing. Production then lacked a confirmed row.

**Cause.** `SourceRebuild` took any finished rebuild of the current generation for its own result, unless `--cut` named another epoch.

**Fix.** It refuses a finished rebuild that ends before the newest data, for every connector. It does not replace the directory, whose service may have run and taken writes.

**Test.** `SourceRebuildTest.unusedEarlierRebuildIsNotTakenForTheNewestData`.

**Remainder.** An operator can start the stale directory without the command. Its agent then accepts the loss, as for `--cut`, with an alert and flagged cuts. [A later fix](kb2362-late-commit-after-a-rebuild.md) has ended that.

## KB2102

**Symptom.** Two databases failed before they shipped a transfer's commit, and one lost its disk. Rebuilt while the other was down, it aborted its half. The report had no warning.

**Cause.** The rebuild looked for commits only in what the other databases had shipped by then.

**Fix.** If there are open prepares, the command waits up to `--timeout` until every other database has shipped an epoch that opened after the wait began, or is diverged. Otherwise it exits with 1, and can be repeated.
Exempting diverged sources keeps two lost databases from waiting for each other.

**Test.** `SourceRebuildTest.transferThatAStoppedDatabaseHasCommittedIsCompleted`.

**Cost.** Such a rebuild needs the coordinators and the other databases' agents. **Remainder, from reading.** A reseed of the other database in between hides the commit; see [KB2362](kb2362-late-commit-after-a-rebuild.md).

## KB2103

**Symptom.** Only the former service had failed, and the guide did not say to stop its agent. That agent stayed the writer, the new host's agent was refused as a copy, and fresh cuts lacked the rebuilt source's writes.

**Cause.** The command counted a source as lost if its service had failed, whatever its agent did.

**Fix.** It refuses a source that is not diverged while its agent reports, before it writes anything.

**Test.** `SourceRebuildTest.agentOfAFailedServiceMustBeStoppedFirst`.

**Remainder, from reading.** The agent of a diverged source may run, because that is the ordinary state on a host with a new disk. If it runs on another host than the rebuild, the new agent is still refused, and status says so.
