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
