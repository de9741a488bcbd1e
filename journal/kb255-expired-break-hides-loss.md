# KB255: an expired break excused a later loss

**Found by** an independent test of the core.

**Symptom.** A rollback was acknowledged, and its held cut had expired. An older image then took a row, and the cuts with the dependent message were not flagged.

**Cause.** The row's proof has the image's old epoch, so the agent asked whether the old break's last closed cut has it. An expired cut gives no verdict, and the agent asked for ever.

**Fix.** After three such answers, `EarlierLossDetector` reports a proof from before that cut which the service lacks.

**Test.** `ExpiredBreakScenarioTest`.

**Cost.** As in [KB15](kb15-later-break-hides-loss.md), an old token can flag closed cuts.

**A second cause,** shown by an independent test of that fix: an image from between the last closed cut and the reseed counted as part of the break for ever.
An acknowledged break now covers only the [known losses](kb253-acknowledged-break-reopens.md): the proofs presented by then, and the last writer's tail. Any other proof from that
time is reported, and a cut that depends on it waits for the report. The same holds for a clone's further writes.

**Tests.** In `RepeatedLossScenarioTest`, `writeToAnImageFromWithinAnAcknowledgedBreakIsFlagged` was an expected failure; the next case needs no service. `KnownLossesTest` has the rules.

**Cost.** A write that the rollback itself lost looks the same if neither a backup node nor the service had heard of it. Its first proof after `acknowledge` flags all cuts since the incident again.
An agent of protocol 3 ignored such a proof, so its upgrade reports it late. That is a new break for evidence that the acknowledgement did not have; ignoring it would keep the cuts
after an image's write unflagged. `LostWritesReportsTest` has both cases. A rolling upgrade of real processes with a proof from before `acknowledge` flagged nothing.

**What remains.** A proof from before the last closed cut normally names a saved write, and only a query of that cut tells. Waiting for that would stall the backup for each old token, so this flag
takes about 4 s and needs the service (`dependencyOnAnImageFromBeforeAnAcknowledgedBreakIsFlaggedWithoutTheService`, an expected failure). An image with memory keeps its run id, so its proof is
taken for a known loss while neither its position nor its epoch exceeds that one's.
