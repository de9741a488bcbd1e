# KB177: a renamed agent stopped the backup after a restart of the coordinators

**Found** before this fix, as a known issue with an expected-failure test. **Symptom:** `topology apply` timed out, and no cut was saved.

**Cause.** The restarted leader waited for the promise of the old name, and only an epoch could commit the new one.

**Fix.** If the coordinators' configuration gives the source another agent, and the old name has no connection 5 s after the election, the new name's
promise counts. A process with an older topology does not count, because it may have a former name. An empty directory makes the leader wait for
all standbys, as after any lost agent directory.

**Test:** `ConfigEditTest.renamedAgentCanBeAppliedAfterAllCoordinatorsRestart`. **Cost:** the coordinators must have been started with the edited file.
