# KB18 and KB19: two histories shipped one epoch differently

**Found** in the project's own records, and shown in the simulator.

**Symptom.** A writer's last markers reached one isolated standby. A clone, or the same host after a rollback, continued with the other two, which stored other deltas for those epochs.
If the coordinators were rolled back too, those epochs also got a second record ([KB19](kb19-second-epoch-record.md)).

**Cause.** A marker counted as soon as one standby stored it, and a writer needs two votes. Those two sets need not intersect.

## Two fixes that did not suffice

1. Each claim named the journal's last marker, and a process that lacked it waited for all three standbys. That missed markers whose claims reached only the isolated standby.
2. Each claim named its boot id and its voters, and a rebooted process waited for those voters. That stopped the backup whenever a standby failed together with a source host.

The second was believed to leave only snapshots with memory. But a container has its host's boot id. `rollbackOfTheWholeRegionReopensNoEpochOfAnIsolatedStandby`, on the code of 2.0.0:

| The source's host restores | Result |
|---|---|
| Its disk, with a reboot | Passed |
| A volume, in the same boot and with the same `/dev/shm` | Failed |
| A volume, in the same boot and with an empty `/dev/shm` | Failed |
| Its disk and its memory | Failed |

## Options

Only the last was built.

| Option | Added to the loss window | Verdict |
|---|---|---|
| The agent ships a marker once two standbys have acknowledged its hash | A round trip across the link, 80 ms | Too expensive |
| The agent ships it once two coordinators have acknowledged its hash | A round trip in the primary region | The failing test rolls the coordinators back too, so they forget it. Every election would also need two coordinators, and an agent behind a relay would pay the link's round trip |
| A delta on one standby is undecided, and is truncated if a quorum stores another, as in Raft | Nothing | The watermark has no hashes, so a returning standby cannot tell which of its deltas lost. Agents and repair also rely on a single copy being final |
| Two standbys sync the hash before any stores the manifest | A round trip in the standby region and an fsync | A slow or full disk would delay every cut twice |
| **A standby holds the manifest until a peer has the hash in shared memory** | A round trip in the standby region | Chosen |

## The protocol

`MarkerWitness` holds each manifest of a delta that arrives from an agent, and asks both peers. After the first answer it records the marker itself, and then stores and forwards the manifest.
Votes and acknowledgements name the newest marker that is stored or witnessed, so a process that lacks it is outdated, exactly as if its voter stored it. Beacons include that epoch, so the coordinators
do not reopen it.

- **A former writer must not add a marker after its successor has read the votes.** A grant has a random id, claims list the ids that the process has, and a peer witnesses only if its last grant is among them.
  The process id would not do as the fencing token, because clones of a virtual machine's memory share it.
- **A restarted witness must remember.** `WitnessedMarkers` keeps a copy in `/dev/shm`, which it trusts only beside the continuity record of rule 11.
- **A rebooted witness has forgotten.** It already waits for both peers, and each now sends its newest markers before its first state.

A first design let a process that lacks a witnessed marker continue with three votes. The witness then needs a rule for forgetting a marker that nobody stores, and each rule that was considered lost one
that somebody did. Treating witnessed like stored needs none, and let both earlier fixes be deleted, with the boot id in claims and the stop that it caused.

**Tests.** `MarkerWitnessScenarioTest`. Without the check of the grant, the copy in `/dev/shm` or the markers sent to a rebooted peer, one case each fails with a changed delta or a second epoch record.

**Cost.** Four small messages between standbys for each manifest. At first an agent took a manifest at a standby without any peer for one in flight, and the loss window of
`staysFreshWhileOneStandbyIsCutOffFromItsPeers` rose to 641 ms, against a limit of 400. Acknowledgements now list such manifests, and the agent treats them like frames that a node cannot forward.

**Limit.** `crosscut recover --without`, and a full `/dev/shm` followed by a restart, give up what the witness knew.
`recoveryWithoutAnIsolatedStandbyReopensNoneOfItsEpochs` is expected to fail for the first. No reachable node then knows the marker, so three remedies were considered, and none was built:

| Option | Verdict |
|---|---|
| The returning node discards its unsaved deltas | They can be the last copy of what the agent has trimmed, which is the more common case after a lost disk |
| Every agent that restarts while the node is absent seeds again | A full seeding after each ordinary restart, for a case that needs a rollback too |
| The returning node compares its unsaved deltas with its peers', and replaces those that differ | The right one. It needs a hash query, and a store that can replace a complete delta |

## The returning node replaces its deltas

The third remedy is now built, without a hash query. Before it, the returned node served the forgotten content for those cuts permanently, had no later cut of that source, and made status show a divergence.

Its hash chain is broken where the two histories meet. With a broken chain it cannot have confirmed a later cut, so both peers have. Once a peer reports that it stores such a cut, `ChainRepairer` discards the deltas on both sides of the link,
and repair fetches them. The link moves by one delta each 250 ms, until no foreign delta is left. The node's `writers` file exposes the rollback of the source, as before.

**Test.** `ForgottenMarkerScenarioTest` fails without the fix. **Cost.** A checkpoint for each replaced delta, on that node only.

**What remains.** A restore that reads those cuts from that node before their replacement still gets the forgotten content. That lasts while the node reaches no peer, or if the peers have saved no later cut of the generation.

**The second record itself cannot be prevented.** Let the witness lose its disk, and the primary region return to a moment before the marker. Every reachable node is then in a state that also occurs without that marker,
in which `recover` must let the backup continue. No bound on the skipped epochs exists, because one agent's lead has none. If the witness only reboots, as in the expected failure, an fsync before each manifest is stored would prevent it,
at the cost that the table of options names. `recoveryWithoutAnIsolatedStandbyReopensNoneOfItsEpochs` therefore stays an expected failure.
