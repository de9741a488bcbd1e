# Promotion onto many hosts (rule 30)

## Problem

In release 2.0.0 a failover put all production into one directory on one host, on random loopback ports. Serving other hosts and
resuming the backup took 10 commands and 12 edits by hand. In-doubt transactions were resolved by opening every shard's store in one process,
which a fleet cannot do. `promote` also read the whole warm copy first, so its time grew with the data.

## Who resolves a transaction whose shards are on two hosts

| Option | Why not |
|---|---|
| The promoted services run their normal recovery against each other | Rule 30 forbids a write before resolution, and a lost host would block its peers' prepares |
| Each host reads the decision shards from the standbys | That restores sources that it does not serve |
| The decisions go through the catalog log | The log is for small state, and its snapshots would keep them |
| Hosts exchange them directly | N² connections. It lets hosts finish without the command, but a kill between the fence and the commit needs a repeated command anyway |
| **The command relays them** | Chosen. One rule for the operator: repeat the command. It has no state, because a source's decisions are a function of the cut |

## When a lost host's sources may move

The first sketch let each host resolve and start as soon as it had the decisions, and placed a lost host's sources again at any time. It has two
flaws. A host that is only cut off may already have taken writes, so a second placement serves the final cut without them. And a host that has deleted its decisions
can no longer take further sources, or give those decisions to their new host.

A lease on the placement would fence a host that is cut off, but makes production depend on the standbys for ever, against P5.

So all work before one commit, `FinalizePlacement`, is reversible: hosts only apply the cut and read. `ReplacePlacement` and `FinalizePlacement` exclude
each other in the catalog log, and services start only after the latter. The cost is that the slowest host delays all, and that a host lost in the second after
that commit needs a new timeline. That is the same as losing it an hour later.

A host with an empty disk would restore the final cut again and serve it. So it takes part only if it has durably recorded the promotion from a
linearizable read in which the placement was not final. 
That left two ways to serve old data (KB364).

| Case | Options | Chosen |
|---|---|---|
| A disk from between that record and the first start | A restarted host could refuse every final placement, but then a kill in that second costs a new timeline. The first saved cut is evidence, but arrives seconds after the first write | `ActivateHost` in the catalog log, after the host's own record and before its first start. It costs one commit. A later disk is an old source disk (rule 12) |
| A restart after a promotion that the host has missed | It waited 2 s for the catalog, which a loaded machine can spend on TLS handshakes, and which needs two standbys. Waiting for ever is against P5 | Any one standby or host that knows a later timeline suffices. It waits until each standby has answered or refused, at most 10 s. A host that reaches none of them is like any old primary that returns |

## Smaller choices

- **A node keeps its port on any host of its region.** A placement then needs no allocation, and seed addresses stay valid.
- **The host's process supervises its nodes.** With a systemd unit for each, it would need privileges to enable them, and the set of nodes changes with the placement.
  They are detached, so its crash does not stop production.
- **The copy was verified only when the host's process started,** not at the promotion, until [KB2104](kb2104-damaged-host-copy.md). Damage after that is found by the store's checksums when it is read. A periodic check beside the
  follower is not built, because the verifier races with the deletion of blobs.
- **The epoch key is in the placement,** because all services need the same one before they have a coordinator.
- **A host connects as an operator of its own name.** A role that may only read and lease would be better, and is open.
- **Clients poll seeds** and take the highest timeline. A redirect from the old primary is no option, because it is dead. Unanswered operations fail instead of being
  repeated, because the new timeline may lack what they depend on.

## What the mutants found

With random partitions and pauses, 300 seeds did not catch a catalog that makes any placement number final. A fault that sets the two commands against each other did not catch it either,
because the second command never got that far: a host served only the first connection's preparation, and dropped the other's without an answer. The run had hidden that by killing both commands before
its last step. Hosts now answer preparations in turn, the run waits for both commands to end, and both mutants of the catalog fail within two seeds.

## Evidence

`FleetSimulationTest` runs the real catalog, hosts and two concurrent commands against model storage. `FleetFailoverTest` runs real processes under load, and
`RunbookTest` follows the runbooks on nine hosts in network namespaces. Its first kills came after a random time, and on a loaded machine all 15 of one run preceded
the command's first output. They now follow the start of a host's task.

## The protocol, step by step

1. Each host applies the newest saved cut and validates its future configuration, and two standbys of each group confirm that they store that cut.
   Then two standbys of each replica group durably record the next timeline, and refuse data and watermarks of earlier ones.
2. The final cut is the greater of the two catalog nodes' watermarks. An announced watermark is on two nodes, so one of them has it.
   A node that loses its disk after the fence confirms no cut until step 4.
3. Two nodes of each group confirm that they store that cut.
4. The catalog log commits the cut with the *placement*: the host and port of each source and coordinator, under the number 1. The first commit for
   a timeline wins, and every standby adopts its cut.
5. Each host applies what it lacks, and reads which transactions its sources have committed. The command sends all those decisions to every host, which stores them.
   For a lost host, it commits a placement with the next number.
6. Once every host has the cut and the decisions, the catalog log makes that number final, unless it has been replaced. A final placement is never replaced.
7. Only then does each host resolve its in-doubt transactions, record that on its disk and then in the catalog log, and start its nodes. It takes part only if it has seen the placement
   before it was final, so an empty disk serves nothing. Neither does one that lacks what the catalog log has recorded.

If the catalog log's leader is the one standby that a command cannot reach, the command has the other two elect a new one.

A planned switchover first has the standbys request the seal, and waits until every agent has acknowledged the
requests of two in its group. It then needs a sealed cut that is proven to have ended after that moment. A standby accepts the
fence only if its request has lasted without interruption, so no source can have resumed in between. A source that is added or
wiped meanwhile takes no writes. An agent confirms the seal only once it has found the standbys' markers on its disk, and directly before the fence
every agent's confirmation must be under 500 ms old. Afterwards the standbys tell each agent of the old timeline to seal its source.

A standby stores its request with the fence. If two have lost theirs, for example with their disks, `promote --planned` exits with 2:
finish without `--planned`, and use `crosscut stranded` to see whether any write is missing.
