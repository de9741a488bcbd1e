# KB10: a wait refused a lost write, but flagged no cut

**Found** in the project's own records, and shown on real processes by an independent test of sources.

**Symptom.** After another source's break or a promotion, a wait refused a row that an unnoticed rollback had lost. Cuts with its message restored unflagged.

**Cause.** Such a wait ended before it compared any proof. And only the service could verify a proof, so nothing could flag without the source's writer.

**Fix.** Each wait shows its signed proofs to the standbys before it refuses. Agents give the standbys the epoch key. A standby that finds an authentic proof absent
from a cut that must have it stores a `ProvenLoss` before it answers, and shares it with its peers and the catalog nodes. Readers flag its cuts until a committed break
explains it, and the provisional hold keeps its last closed cut until an operator acknowledges it. A new catalog command was not built, because nodes of protocol 3 would refuse it.

**Test.** Two cases of `LossEvidenceScenarioTest` were expected failures. `ProvenLossScenarioTest` adds power loss, disk losses, the hold and `acknowledge`.
The simulator's `TokenChecker` now omits MACs under the same condition as its clients; its waits would otherwise hide a failure of the agents' own detection.

**Cost and limits.** Standbys know the epoch key. A wait that finds a loss takes up to four more fsyncs. A proof that a later break of its source can explain needs the
service, which alone knows whether production has continued that history. After a promotion it therefore flags only the cuts of that break.

**Rerun on 794c9a23.** Both cases pass in a copy with `--accept-flagged` and dffd5f36's client library for the payment. Today's library [sends a proof](kb11-write-dependencies.md), which flags the cuts before the trigger.
