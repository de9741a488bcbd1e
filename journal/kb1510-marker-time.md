# KB1510: `restore --time` trusted the coordinators' clock

**Found by** an independent tester of 8636c883.

**Symptom.** With coordinators that were 5 s behind, the copy of a PostgreSQL source had a `DELETE` from 2 s after the requested time.

**Cause.** A closed marker had the leader's time, which the restore takes for the source's.

**Fix.** Each reply of an agent has its wall clock after the marker was read, and the leader commits that of the last reply. So all agents of a source still journal the same entry.
Cuts that an earlier release closed keep the leader's time.

**Test.** `ClosureScenarioTest.markersHaveTheTimeOfTheAgentIfTheCoordinatorsAreSlow`.
