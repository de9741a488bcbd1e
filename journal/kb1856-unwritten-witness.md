# KB1856: a restarted standby could vote without a marker that it had witnessed

**Found by** an independent tester of 8636c883, who read the code.

**Cause.** With full shared memory, `WitnessedMarkers` only logged its failed write. The continuity record still proved the node current, so after a restart it voted without asking its peers for their markers.
The same held if only the markers' file was deleted just before the restart.

**Fix.** A failed write deletes the file, which needs no space, and the existing repair writes it again when it can. A continuity record proves nothing without that file.

**Rejected.** Refusing to witness would stop all cuts while two standbys have full shared memory.

**Tests.** `WitnessedMarkersTest.failedWriteDeletesTheFileUntilItIsComplete`, and `ContinuityRecordTest.recordWithoutItsCompanionProvesNothing`.

**Cost.** A standby that restarts in that state needs both peers.
