# KB249: `bench` reported false violations beside a waiting standby

**Found by** `BenchHostsTest`, which failed twice on an overloaded machine with `durability` and `epoch_skipped` violations.

**Cause.** Since KB2, a rebooted standby waits for both peers. The test's third standby was lost before the rebooted one had started. The runner counted the two running
processes as a quorum, although only one answered. It therefore missed the last announcements, and took a saved cut for an unsaved one.

**Fix.** The runner does what the runbook tells an operator: if a group has lost one standby, another has rebooted, and the catalog has not answered for 5 s, it runs `recover`.
It repeats that every 5 s: a single attempt failed in one run of the whole suite, probably because the rebooted standby did not listen yet.
The report's `skipped` names that step. No check is left out, and a mere process restart must still recover unaided.

**Test.** `BenchVerdictTest.standbyThatWaitsForALostPeerIsRecoveredBeforeTheRestores`, which fails without the fix.

**Cost.** None for the product.
