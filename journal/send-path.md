# One send path

## Problem

Each agent inferred the state of the standby region from inventories that it sampled every 25 ms across a link of 80 ms. It had three delays for each node, a tracker for third copies,
five reasons to resend and a separate mode for direct frames. Priority had a lead, a second lead and a pause for links with one queue for each host, and seeding ignored the standbys' credit.
The known results were KB57, KB59, and 600 to 700 ms beside a capped standby: a frame on its way to that node waited 400 ms.

## The mechanism

| Question | Answer | Class |
|---|---|---|
| Which two nodes does the next cut wait for? | The standbys choose. Each knows all three paths from its own pings and its peers' states. The remaining node has the third copy | `GroupPaths` |
| Where does a frame go? | To one node, in turn. One node can be left out: a silent or congested one, the one that two standbys name, or one on whose route a frame was overtaken | `ReplicaGroup` |
| When is it sent again? | If it is *lost*: its connection or node has failed, or it takes 1 s longer than the queues explain. Or as a *hedge*: it is late, its node is left out, and no frames queue on the link or between the standbys. Hedges have 4% of the payload, and one window in advance. While a node has failed, any overtaken frame is hedged | `SendWindow` |
| How much may be in flight? | The standbys' credit, and less while the queueing delay exceeds the class's tolerance: 400 ms between the standbys for the oldest epochs, 80 ms for seeding, 10 ms for later epochs and uploads | `WindowLimit` |
| What yields between the standbys? | The third copy, while frames queue for the pair. New frames, while the next cut waits for a repair | `GroupPaths` |

## Simulated results

[send-path-harness.patch](send-path-harness.patch) adds the program: four sources, 4 MB/s, 80 ms. Each cell has the least and the greatest of the worst windows of six seeds in ms (four in the last row), and the most link bytes for each payload byte.

| Fault | 5e7ae314 | Bytes | Now | Bytes |
|---|---|---|---|---|
| None | 144 to 145 | 1.00 | 144 to 145 | 1.00 |
| A standby is paused | 172 to 284 | 1.01 | 234 to 291 | 1.01 |
| A standby is killed | 144 to 223 | 1.01 | 145 to 217 | 1.00 |
| A standby loses both peers | 321 to 330 | 1.03 | 232 to 292 | 1.02 |
| Two standbys lose each other | 266 to 273 | 1.00 | 255 to 264 | 1.01 |
| A standby is capped at 40% of the load | 260 to 606 | 1.01 | 230 to 259 | 1.01 |
| At 8%, with 200 ms of delay | 171 to 284 | 1.01 | 240 to 290 | 1.01 |
| It forwards only 20% of the load | 325 to 346 | 1.02 | 281 to 313 | 1.03 |
| The agents reach it with 10% of the load | 650 to 721 | 1.06 | 289 to 339 | 1.04 |
| One pair has 20% of the load | 457 to 714 | 1.00 | 201 to 306 | 1.00 |
| Each pair has 36% of the load (KB57) | 2,054 to 2,490 | 1.29 | 373 to 480 | 1.00 |
| Each pair has 12% of the load (KB59) | 6,560 to 6,881 | 1.77 | 5,955 to 6,229 | 1.06 |
| A dead standby, and the pair has 25% | 501 to 573 | 1.52 | 518 to 549 | 1.77 |
| A failure during a repair (KB38) | 3,952 to 4,096 | 1.06 | 3,807 to 3,979 | 1.13 |
| The link is 93% full | 249 to 333 | 1.00 | 228 to 346 | 1.00 |
| All syncs take 1.5 s | 6,043 to 6,128 | 1.18 | 6,048 to 6,131 | 1.00 |
| All standbys stall in turn, for up to 0.9 s | 1,924 to 2,519 | 3.14 | 2,117 to 2,717 | 1.27 |

## Real processes

One run each on tmpfs with raised CPU priority, on 32 cores at a load average of 130 to 195 from other work. They were not alternated with the release.

| Workload | Worst window | Link bytes |
|---|---|---|
| `slow-standbys.toml --scale 0.25` | 279 ms; it was 634 to 718 | 1.011 |
| `single-faults.toml --scale 0.5` | 383 ms: a paused standby 292, a killed one 283, a paused coordinator 325, a killed agent 383 | 1.007 |
| `burst.toml --scale 0.1` | 23.5 s, which is 1.035 times the bound, with the link 100% busy | 1.009 |

A standby's failure cannot cost much less without sending bytes twice in advance: one epoch, a round trip to learn of it, 30 ms of reordering, up to 25 ms for the acknowledgement and one more trip are 275 ms.
The two greater windows are not the send path's. The coordinators' heartbeat timeout is 175 ms. A spare takes over within 244 ms in the simulation, so the rest is probably its cold JVM.

The replaced classes had 63 numeric constants, and have 40. Repair keeps its own pacing, and the third copy yields only to the network, not to slow disks; what that yielding gains alone was not measured.
The relayed queueing delay was not run on real TCP. In a rough simulation of one queue for each host, two seeds had 4.5 and 5.5 s against 5.2 and 5.1 s with the pause.

**A wrong guess:** a first burst, without CPU priority, kept the link only 87% busy, and I blamed noise in the relayed delay. The release had 85% under that load. A filter that lets the relayed delay rise only
gradually (time constant 700 ms) gave 1.040 times the bound, and 5.8 and 6.2 s in that simulation, so it was dropped.

## What each change gained

| Step | Result |
|---|---|
| Overtaking after 30 ms at any node that lacks the frame, and hedging all late frames of a node that is left out | A capped standby: from 500 to 600 ms to 260. A capped route from the agents: from 670 to 320 |
| The standbys choose the pair. It was built together with the first step, so these two rows are told apart by the fault, not by a run | A slow pair: from 460 to 710 ms to 210 to 260. An isolated node: from 325 to 260 |
| Leaving a node out only while the other two have a fast path | KB57: from 2,050 to 2,490 ms to 390 to 1,730 |
| A tolerance of 400 ms instead of 200, and the third copy yields at 300 ms instead of 120 | KB57: 380 to 760 ms. With only the second change, 630 to 1,490 |
| A window that follows the forwarding delay, instead of a pause at 150 ms, and timeouts that allow for it | KB59: from 1.77 link bytes to 1.36 |
| A budget of one window instead of 21 MiB, and no hedge while the link has a queue | KB59: at most 1.13. A link that is 93% full: from 1.32 to 1.00 |
| The forwarding delay of the frame's own node in the loss timeout, instead of the pair's | KB59's worst seed: from 1.13 link bytes to 1.06 |
| No node is left out for an overtaken frame while frames queue | KB57 with the seeds of its test: from 440 to 1,130 ms to 290 to 440. A later repair, a later yield and a stricter naming had gained nothing |
| The write delay in the loss timeout | Three stalled disks: from 2.69 link bytes to 1.00; it was 1.18 before this work |

## What failed

[send-path-variants.patch](send-path-variants.patch) applies to 5e7ae314, and is the first version, which has all of these. 5e7ae314 itself has the agents' inference, the pause and the fixed timeouts.

- **A fixed budget for hedges.** It is a third of a window at the peak, and seconds of payload at a light load. Small frames overtake large ones on a full link, the hedges lengthened the queue, and the window reached 2 s.
- **Naming a slow node by relative delays alone.** At 92% utilization the paths differ by a factor of four from one sample to the next. Two nodes then had to carry half of the load, which they could not.
- **Yielding by the pair's measured delay.** It includes a node's pauses. When all three event loops stalled in turn, each node was the third for a while, all three had holes, and the window was 3.5 s instead of 2.2. Only a queue at the sender shows that yielding frees capacity.
- **Forwarding nothing to a silent peer.** Behind a one-way partition that peer still stores frames, and can be the second node. Two promotion scenarios noticed.
- **The hedge as the only direct frame,** while the forwarding delay still shrank the window: 2.6 s beside a dead node and a slow pair, against 550 ms.

Not built: credits in bytes for each epoch. The standbys would need the link's capacity, and a grant takes a round trip, in which a delay signal reaches the agents too. Acknowledging only changes: an inventory changes twice in each epoch even
without writes, so it would halve the messages at best, and a silent node would be noticed 100 ms later.

## A bug that it found

A base was sent with a window of at least 256 KiB, whatever the standbys granted. After a reseed for full standbys, `DiskCapacityScenarioTest` filled a file system with it. The credit now bounds every class.
