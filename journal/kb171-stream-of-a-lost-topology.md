# KB171: records in a stream that no topology had

**Found by** an independent run of new simulation seeds: 52006919, the one failure in about 9,400.

**Symptom.** An agent stopped with "the service has 3 streams, but the backup's topology has 2".

**Cause.** A change added a stream, the agent admitted it, and it took writes. Before a standby had that topology, all coordinators lost their disks and the agent's `subscription`
was damaged. The coordinators continued from the older topology. Sizing markers by their epoch ([KB101](kb101-added-streams-unrestorable.md)) does not help: with only a
check of the records instead of the marker, dffd5f36 failed on that seed at the same instant.

**Fix.** Each acknowledgement has the epoch of the standby's durable topology, and the agent admits an added stream only when two standbys of its group have it
(`StreamAdmission`). Markers do not wait for that. A new source already waited for two standbys.

**Tests.** `LostTopologyScenarioTest`, which fails on dffd5f36 with the same message, and `CommittedStreamsTest.admitsAnAddedStreamOnlyOnceTwoStandbysStoreItsTopology`.

**Rerun.** The seed passes, but that proves little, because any change of the code changes its schedule.

**Cost.** The first write to an added stream waits for one more round trip across the link, and for the end of an outage. With standbys of protocol version 3 it waits for a saved cut.

**An independent test of the fix.** The regenerated mutant of rule 16 makes the same two changes. It found [KB198](kb198-connector-stream-admitted-early.md).
