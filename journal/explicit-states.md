# Explicit states, run-time invariants and one vocabulary

## The generation controller

`GenerationController` had 549 lines and five jobs. Its state was `busy`, `seedCause`, `openSnapshot`, `router`, `seeder` and
`adoptedGeneration`, and only reading every path showed which combinations occur. An [earlier review](design-review-backup.md) left it
whole, because "any part would share most of its fields". That was a wrong guess: once each state carries its own data, the parts share one.

| Option | Verdict |
|---|---|
| An enum beside the nullable fields | Not built. The enum and the fields can disagree, which is the original problem |
| One class with behaviour for each state | Not built. Five of eight states start with the same tests (refused, diverged, reseed requested), which each class would repeat |
| Sealed records with their data, one transition table, and one `transitionTo` that checks it and closes what the old state owned | Chosen, after Kafka's `QuorumState` |

The other jobs are now `ActiveAgent` (wiring, topology, reports), `RunningGeneration` and `StreamAdmission`. The five files have 830 lines,
281 more than the one: imports, constructors and the table. That is the price.

Waiting for the standbys' seal state looked like a ninth state, but is not one. A copy that is refused while it waits must never admit its
streams, and one that is refused later still does. It stays a flag in `StreamAdmission`.

**Evidence that behaviour is unchanged.** Seeds 1 to 500 gave the same totals before and after, with the invariants on: 58,152,535 events,
46,133 cuts, 604 seeded generations and 32 diverged sources. Two differences are intended. If preparing the journal
failed without a divergence, the old code stayed idle until the topology changed, and the new code tries again. A missing base shows in status up to 100 ms later.

## Invariants

A check that fires wrongly stops a user's backup, so each must follow from the node's own logic, whatever its disk and peers do.

| Node | Checked before | Invariant |
|---|---|---|
| Agent | Each transition | It is in the table of `GenerationState` |
| Agent | Journaling a seed | The generation starts after every epoch in the snapshot |
| Agent | Placing and journaling markers | The next epoch is announced, its topology is known, and the source returned one marker for each epoch |
| Coordinator | Proposing | The epoch is new; only a higher incarnation replaces history; a topology changes no earlier cut |
| Standby | Each batch | The timeline, watermark, topology and retention do not go back; a newly saved cut is newer, unfenced and confirmed by every group |
| Standby | Deleting | Every restorable cut that the node could reproduce stays reproducible. This is computed without `ExpiryRules` |

Rejected on paper, because a correct node can violate them:

- *A coordinator's committed epoch never decreases.* A member whose leader contradicts its log discards it and starts again.
- *A confirmed cut is stored.* The scrubber can reopen a base between the batch that lists the candidates and the one that confirms them.
- *Any check inside a replicated state machine.* A committed entry that failed it would stop all three members at every start.
- *An agent's topologies only add generations.* That is a property of the coordinators, and stopping the agent would repair nothing.

A mutant can now be stopped by an invariant before the simulator's checker sees its effect, and then no longer tests that checker. Of the 19 mutants of the standby, the coordinator and these agent classes, three are: `rule-10-save-without-one-group`, `rule-14-delete-held-base` and `rule-14-previous-group-deletes-early`.

## Unit tests

`GenerationControllerTest` runs a real agent against scripted coordinators and standbys. An interface for the election and the replica groups
would have been shorter to fake, but would have moved the quorum conditions out of the tested code.

Of 31 single mutations in `MarkerPlacer`, the controller's classes, `CutConfirmer` and `Repairer`, the first tests caught 29. The survivors
opened a snapshot without comparing the standbys' markers, and ignored a lost journal. Each now has a test.

## Vocabulary

"Hold" had five meanings: store, contain, block, defer, and the operator's hold. Only the last remains, apart from "a condition holds". JSON keys,
metric and alert names, options (`--expose-http`) and the verdict `held` of the history checker are public, and stay. Status reasons are prose, and changed.
