# KB77: workloads were changed after failures

**Found by** the project's own records. These verdicts come from reading; no workload at the peak ran again.

| Change | Verdict |
|---|---|
| `standby-faults.toml` starts each fault after the previous repair | It avoids KB38. `StandbyBandwidthScenarioTest.cutsContinueIfAStandbyFailsWhileAnotherCatchesUp` has the overlapping faults |
| The successor of the slow-forwarding test allows twice the link bytes | It avoids KB59. `noByteCrossesTheLinkTwiceWhileTheStandbyNetworkIsCongested` in that class has the strict limit |
| The failover workloads wait with `after_rejoin` | The first schedule was wrong. It stopped a second coordinator while the first was still starting. No majority exists then, and the guarantees say that cuts pause. The seeds overlap such faults |
| Published runs have three queue servers and 20 s of warm-up | The warm-up is right: the queue is as slow at its start without backup. The third server may avoid KB58, because with two, 3 of 10 runs failed with backup and 0 of 3 without ([write-stall.md](write-stall.md)) |

**What remains.** The run with two queue servers needs separate machines, and was not repeated.
