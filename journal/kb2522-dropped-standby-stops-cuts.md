# KB2522: a standby with a dropped promotion stops the cuts when it returns

**Found by** rerunning `earlier_recovery_revives_promotion.py` on the [fix of KB2363](kb2363-unordered-recoveries.md). The script passes, because it checks only the confirmed cut.

**Symptom.** In both runs the last cut was saved at about the time at which the excluded standby began to listen. Status then showed an age of 13 s and 15 s, and agents that waited to be elected. The runs ended there.
They shared two cores, and there was no control, so overload is not excluded.

**Cause.** The excluded standby is on timeline 2, so it refuses an agent of timeline 1 and sends it a `FinalMarker`. `EvidenceSender` then sends `LateEvidence` to every standby, and `StandbyLink` repeats it on each new connection.
`AgentService` closed the connection for that message, so the agent lost the votes of both healthy standbys until it restarted. The fix of KB2363 changed none of these paths.

**Fix.** `AgentService` ignores `LateEvidence`. It discarded that message before too, so a standby that only lags behind a valid promotion loses nothing: its fence closes the session, and the agent repeats the evidence on each later connection.

**Tests.** `DroppedPromotionScenarioTest`. Its first case saved no cut after the return before the fix. The second shows that the agents send the evidence again to a standby that has caught up. The script was not rerun.

**What remains, from reading.** If the dropped promotion was a planned switchover, the returning standby sends `TimelineSealed`, and the agents seal production. One standby's word suffices on purpose, and a starting standby does not know yet that it is excluded.
An agent that has a `FinalMarker` also stops its periodic `ShareEpochKey` until it restarts. The standbys store and exchange the keys, and a new key is still sent.
