# KB237: a refused clone took writes after a planned switchover

**Found by** a reading of the failover code, and shown in the simulator.

**Symptom.** The source was sealed, but its clone was not, although the clone's agent reached the standbys.

**Cause.** `SealController` returned for a refused process before it read that the timeline had ended.

**Fix.** Such a process seals its service once the fence has ended the timeline. It still ignores a request that can be cancelled, because only a writer unseals.

**Test.** `CloneIsolationScenarioTest.refusedCloneIsSealedAfterASwitchover`.

**Cost.** None.
