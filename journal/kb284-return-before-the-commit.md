# KB284: a standby that returned during a promotion expired the final cut

**Found by** reading the fix of [KB280](kb280-dropped-floor-returns.md), and shown in the simulator only.

**Symptom.** Two survivors with old disks ran `recover`, and `promote` fenced them. The third standby returned before the commit. All nodes took its floor, which was above the final cut,
and it discarded its announced cuts. Its hold of a dropped cut was merged, also if it returned after the commit.

**Cause.** A fenced node refused a peer's watermark, but not its retention. A node looked for dropped cuts only when a connection opened. `Retention.addDecisions` filtered only acknowledgements.

**Fix.**

- Neither a store nor the catalog log adopts a higher floor with a lower `recoveryCount` while a promotion is pending, or once one has dropped that cut (`Retention.mayHaveDroppedFloor`).
- `DroppedCutGuard` checks each received watermark and retention, so that a connected node also keeps its cuts and stays `recovering`.
- A merge omits holds and leases above the final cut, and the commit removes holds that were merged before it.

**Tests.** In `AbsentStandbyScenarioTest`, all six cases of `floorOfAStandbyThatReturnsBeforeTheCommitIsNotAdopted`, `standbyThatReturnsBeforeTheCommitKeepsTheDroppedCuts` and
`holdOfADroppedCutIsNotImported` fail without the fix.

**Cost and limits, from reading the code.** If a repeated `promote` chooses the returned node's cut, a full survivor needs more space to fetch it, because it gets the floor only with the commit.
A returned node with a lower floor still discards the cuts if it has met only one peer before the commit, or if a peer lists them too, as with `--accept-loss-after`.
[A later fix](kb2363-unordered-recoveries.md) has ended the first of these.
