# KB2105: the list of dependent writes was empty after a second rebuild

**Found by** an independent tester of the [failover tools](promises-failover.md).

**Symptom.** A source was rebuilt, took further writes, and was then rebuilt with a `--cut` from before the first rebuild. Rows without their receipt remained, and both the rebuild and `dependents` listed none.

**Cause.** `DependentWrites.createLossPredicate` assumed one lost log. The rebuild exempted every proof after the first break, because its own break was not recorded yet. `dependents` compared the new log's positions, which restart at 0, with the old log's marker.

**Fix.** A rebuild counts the newest generation as lost. Positions are compared only within the restored marker's log; every proof of a later lost log is lost.

**Test.** `SourceRebuildTest.dependentsOfWritesAfterAnEarlierRebuildAreListed`. **Cost.** The list can also have writes that only read restored data through a later log.
