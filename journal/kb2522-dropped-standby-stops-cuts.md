# KB2522: a standby with a dropped promotion stops the cuts when it returns

**Found by** rerunning `earlier_recovery_revives_promotion.py` on the [fix of KB2363](kb2363-unordered-recoveries.md). The script passes, because it checks only the confirmed cut. Open.

**Symptom.** In both runs the last cut was saved at about the time at which the excluded standby began to listen. Status then showed an age of 13 s and 15 s, and agents that waited to be elected. The runs ended there.
They shared two cores, and there was no control, so overload is not excluded.

**Cause, from reading.** The excluded standby is on timeline 2, so it refuses an agent of timeline 1 and sends it a `FinalMarker`. `EvidenceSender` then sends `LateEvidence` to every standby, and `StandbyLink` repeats it on each new connection.
`AgentService` closes the connection for that message, so the agent loses the votes of both healthy standbys until it restarts. The fix of KB2363 changed none of these paths.

**Proposed fix, not run.** `AgentService` ignores `LateEvidence`, and a standby whose promotion is dropped sends no `FinalMarker` and no `TimelineSealed`. After a dropped planned switchover, the latter would seal production.
