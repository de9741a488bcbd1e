# KB173. Overlapping runs of `verify` never ended

**Found by** an independent test of the core.

**How it showed.** With a cut that no standby could supply, two runs were still waiting after 60 s. One alone took 7 s.

**Cause.** `Scrubber` knew one verification id, so each poll with the other id started a new pass.

**Fix.** It keeps the results of the last 64 passes by id. A run that arrives during a pass still gets one of its own afterwards.

**Tests.** `ScrubberTest.finishedVerificationStaysFinishedAfterAnother` failed without the fix.

**Cost.** None.

**An independent test of the fix** reran the case: both runs exited with 1 after 6 s. The test lost only its expected-failure marker.
