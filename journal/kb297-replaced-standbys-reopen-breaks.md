# KB297: replacing all standbys reopens acknowledged breaks

**Found by** an independent test of the operator's procedures.

**Symptom.** After the replacement, closed cuts are flagged and waits stay pending until `acknowledge` runs again. A failover to the last closed cut has the same result.

**Cause.** The new standbys receive the breaks with the topology. The acknowledgements and the final cuts of earlier timelines were only on the former standbys.

**Fix.** A catalog node puts the decisions that its topology lacks into every tenth beacon, and the coordinators' leader commits their union as `Topology.decisions`.
Readers and standbys use the acknowledgements of both the topology and the catalog.

| Option | Result |
|---|---|
| Drop the old breaks | Also drops unacknowledged flags |
| `acknowledge` changes only the topology | Promotions and late alerts are decided while the coordinators are lost, and 2.0.0 has stored acknowledgements in the catalog, so the standbys must report decisions anyway. Not built |
| **The catalog decides, and the topology keeps the result** | One merge, which is idempotent, so no request is tracked or repeated |

A promotion can drop an acknowledged cut. So an acknowledgement in the topology counts only up to its timeline's final cut, and not at all while that is unknown.

**Cost.** One topology change for each acknowledgement, and for each promotion of a backup that has had a break or an alert. The first version recorded every final cut. That
failed `detectsAStandbyDiskFromBeforeAPromotion`, whose only working standby had missed the additional topology and so gave a reader no answer. A decision from the last second before the former standbys stop is not transferred.

**Tests.** `DecisionCollectorTest`, and `ReplacedStandbysTest.acknowledgementSurvivesTheReplacementOfAllStandbys`, which now waits for the commit and was the expected failure.
