# KB118: a standby that stored nothing counted as intact and working

**Found by** independent tests of the standbys and of the operator's tools.

**Symptom.** A standby with a hung disk was `up` and ready. `verify` exited with 0 for it, and for an empty replacement that its peers could not reach.

**Cause.** A node's missing cuts came from its own durable watermark, which had stopped too.

**Fix.**
- A node that is over 5 s of saved cuts behind is `lagging`, is not ready, and does not count as storing. The node compares with the watermark that it has received, and status with the cluster's.
- A coordinator is `lagging` if it is as far behind the leader, or still reports that it leads an earlier term.
- `verify` gives a node 10 s to persist the newest saved cut, and fails if the node lacks the floor at the end.

**Tests.** `LaggingNodeTest` and `VerifierTest.reportsANodeThatLacksTheSavedWatermark`; both fail without the fix.

**Rerun.** Both cases pass.

**Cost.** One more value of a node's `state`. No protocol change.

**An independent test of the fix** read `VerifierTest`, whose earlier assertions are unchanged. After each of 14 disk fills, status returned to `healthy`, and `verify` refused no node.
