# Coordinators that lose committed entries

## Problem

[The restart gate](restart-gate.md) leaves two cases in which Raft's assumptions fail.

1. **A disk of a lost group.** After all three disks are lost, terms and indexes start again. An older disk then matches the
   new log by term and index, keeps its old state, and rejects every epoch while it reports `follower`. The simulation found
   this in 17 of about 2,900 seeds.
2. **A rollback that no reachable peer can expose.** The new leader asked every agent for its highest epoch. A record that
   was still in flight, or that the old leader served later, could then get a second content. With the topology in the same
   log, two agents could also disagree on which streams a cut has.

## Inside the group

| Option | Verdict |
|---|---|
| Start each new group at a random term | An old disk with a higher term would win the election, and replace the current log |
| A group id on each disk and message (chosen) | A member hears only its own group, and discards its log when both peers share another id |
| A checksum of the applied commands (chosen too) | A rollback can repeat a term and index within one group, which no id shows |

A contradicted member used to stop with an error. It now discards its log and rejoins as an empty member.

## At the agents

No gate inside the group can close case 2, but the agents can, because a record matters only once an agent accepts it.

| Option | Verdict |
|---|---|
| Skip enough numbers after a doubtful election | Needs a bound on the leader's lead over the agents, skips epochs after harmless restarts, and does nothing for a late topology |
| Agents follow the highest Raft term | Terms are what the rollback has lost |
| Serve a subscriber only after two new commits | Adds up to two epochs to each takeover by a spare agent |
| A durable promise from every agent (chosen) | Costs each agent two small synced writes, only after an election with a restarted member |

Only the chosen options were built. The promise is the first phase of Paxos, with all agents as its quorum and any one agent as the
second phase's. The leader picks an *incarnation* above every promise. An agent closes its connections, stores the promise,
and subscribes with its last epoch, its topology and the last incarnation from which it accepted anything. Coordinators serve
only subscribers of their own committed incarnation. So everything that was ever accepted is in some answer, and nothing older
is accepted afterwards. Three rules follow from "accepted by an agent" being the commit point:

- If an agent has accepted from a later incarnation than the log's, the leader discards the log's records and topology.
- Standbys make no promise, so they get a topology only after an agent has stored it.
- An added agent is admitted only after another has stored that change. Otherwise the next incarnation might not ask it.

The proof needs the agents' disks. An agent that loses its disk together with an undetectable rollback forgets its promise.
The catalog's log has no such outside witness: after an undetectable rollback, one of its two histories is discarded.

A source's own epoch can be forged. It used to make the leader skip to that epoch at any subscription, and agents then
journal a marker for each skipped number. It then counted only when the log was known to be incomplete. With
[authenticated epochs](epoch-authentication.md) it counts again, and a long skip reseeds the sources.

## Whose promise counts

A clone has its source's agent name, so its promise satisfied the leader while the writer, which alone had accepted the last epochs, was down.
`CoordinatorLogLossScenarioTest` then showed one epoch with two records. Likewise, a topology that only a copy has stored is not safe to publish.

| Option | Verdict |
|---|---|
| A copy makes no promise once it is refused (the former rule) | Refusal needs a running writer, which is what is missing. A refused copy also kept accepting from the old incarnation |
| Only an elected process promises | Deadlocks twice. An agent with an empty directory needs a topology to claim, and gets one only after its promise. The election needs acknowledgements for the newest generation, which the standbys may learn only from the next incarnation |
| Two standbys' votes, always | No epoch opens during a link outage once a coordinator has restarted and a leader is elected. The whole backlog would become one delta |
| **Every process promises, and says whether it represents the source** | Chosen. The leader counts only that process's promise and stored topology |

A process represents its source with two standbys' votes: at once if it lacks nothing, otherwise after the election's 2 s. Without the link, it
needs the votes of two coordinators that know the last writer, for 2 s. The leader sends an agent without a topology its source's entry, for the election only.

If the writer is heard by no witness for 2 s, an image represents the source. That run cannot be told from a rollback of the host, in which the
backup must go on. The absent writer's promise is then lost like that of an agent that loses its disk.

Removing the seeds' exclusion was not enough: a mutant that counts any promise survived 400 seeds of independent faults. The compound fault
`ALL_COORDINATOR_DISKS_LOSS_WITH_IMAGE` first leaves some epochs with one agent, and caught it at seed 42.

## Evidence

`FailoverTest` with `-Dcrosscut.seeds=1000` gave 18,185 failovers with no duplicated, skipped or conflicting epoch. Of 3,000 seeds
of the whole simulation, with case 1 no longer excluded, 2,999 passed. Seed 2499 failed in the final check itself, which read only the
first 512 of a delta's 1,200 frames.

| Removed | Caught by |
|---|---|
| The group id | Two cases of `RestartGateTest` |
| The checksum | `checksumExposesDifferentCommandsAtTheSameLogPositions` |
| Closing the connections at a promise | `agentsExposeARollbackThatNoCoordinatorCanDetect`: one epoch has two contents |

The last mutant survived twice. The test had left the old leader connected to the rolled-back member, so the gate exposed
the rollback and the promise had nothing to do.

## The resulting cases

| Case | Result |
|---|---|
| One disk is empty or old, even from before a loss of all three | The node catches up from both peers |
| All three are empty, or a timeline starts | The leader takes the newest topology and the highest epoch from all agents and all standbys (two for a new timeline), and continues above it. Status names a missing standby: start it, with an empty directory if its disk is lost |
| An old disk that no reachable peer can detect | The same, from all agents. A coordinator that returns with the lost entries discards its log and catches up |

After a restart of the coordinators, an agent with an empty directory can also make the leader wait for all standbys, because it cannot expose an old disk.

A change that only the agent of another source still has is dropped; repeat `topology apply` if `topology show` lacks it.

A leader that is elected with a restarted coordinator first obtains every agent's promise to accept nothing more from
earlier leaders. No epoch opens until all agents have answered; no cut could be saved without them either.
