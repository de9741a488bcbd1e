# Proving that the agent reads the live service

## Problem

Three faults had one cause: the service and the agent each relied on a file that only the other one's configuration named.

| Fault | Effect |
|---|---|
| The stand-in restarts with another `control_directory` | The agent's old block still had its name, so it looked like that of an idle service. Cuts were empty and `healthy` |
| The host reboots, and the agent's directory is not mounted yet | The absent journal read as epoch 0. A write behind marker `e` got an epoch below `e`, and a lagging host put its dependents into cut `e` |
| One byte of the journal is flipped | The service did not start, or it took the markers before the damage for all of them |

`CutRulesTest` reproduced each before the change: a write behind the last marker was acknowledged in that marker's epoch.

## Which block is live

An idle, paused or crashed service must not hold a cut, so the proof cannot need a running service.

| Option | Verdict |
|---|---|
| The service counts heartbeats in the block | A paused service would hold every cut |
| Test the lock of the data directory | It shows that some process runs, not which block it uses. A service can also start, write and crash between two tests |
| A block id in a new file | Works, but a copy of the data directory has the same id, and a running service of 1.0.0 has no such file |
| **The last run in `history` must be the block's run** | Chosen. Both values exist in 1.0.0, and change at every start. It costs two reads of a small file for each batch of markers |

The service writes `history` before `run_id`, so a kill between the two would have held the cut until the next start. It now stores
`starting_run_id` first, and either field may match.

The order is that of Dekker's algorithm. The agent (1) places the marker, (2) stores its epoch in `placed-epoch`, and (3) reads `history`. A
service with another block (a) writes `history`, (b) reads `placed-epoch`, and (c) serves. If (3) finds the old run, then
(2) < (3) < (a) < (b), and the service starts above the marker. Otherwise the marker is never journaled.

My first design missed a return to the first directory. That block is `ready`, with an old position and an old epoch. Repairing it in place
needs a second writer for four fields, so the service deletes it and creates a new one, unless it proves a loss.

An agent whose proof fails exits. Attaching to a new block within the process would need new cursors, a new admission and a new seal, which is
what a start does and what the simulation already covers.

If the data directory is copied and both directories change at once, the old pair is a consistent stopped service. Only the configuration
shows the move, so the agent follows edits of `data_directory` too. A mark that the copy leaves in the old directory would let any clone stop
the backup, which rule 18 forbids.

## The first epoch after a reboot

| Option | Verdict |
|---|---|
| Wait for the journal | The backup would stop production (P5) |
| Serve, and flag the cuts | Marker `e` has been shipped by then, and the cut is wrong |
| Reserve epochs ahead, with an fsync every few seconds | No fsync on the path of a marker. But the service would issue epochs that no coordinator has opened, against rule 1 |
| Move the journal into the service's directory | One fsync, but damage to its last entry still loses the epoch, and a connector has no such directory |
| **A durable `placed-epoch` in the service's directory** | Chosen. A second fdatasync for each batch of markers, of a block that is already allocated. In a loop of 300 such writes on the development machine, at a load average of 38, one took 0.7 ms at the median and 4.4 ms at p99 |

The file has two copies in one write. A torn write or a damaged byte leaves one of them, which alternating slots do not: there, damage to the
newer slot lowers the epoch. The service still reads the journal if it can, for an agent of 1.0.0.

## A damaged journal

Discarding the whole journal is simplest, but most of it is markers that the standbys already have, and a reseeding can take hours. The agent
keeps what follows the damage. If the last entry is damaged it keeps nothing, because placing that marker again could give one cut two contents.

The entry before a seeded generation holds the position of its snapshot. Without it, the first delta would start at the log's beginning, on top of the
base. So a journal never offers a generation's first marker as its oldest one, unless the journal began there.

The simulation found two faults in my first version. If the standbys lacked a marker from before the damage, the agent asked for ever for the delta before
its oldest marker; it now reseeds after 3 s. And a journal that lost its only batch looked like a new one, because the source's record of the journal lagged by a batch.

## The resulting check of each marker

For each batch of markers, the agent syncs their last epoch to `placed-epoch`, before and after it journals them, and then checks that the last run in `history` is that of its
control block. A server with a new block writes `history`, and then opens an epoch above `placed-epoch`. So either the markers are discarded, or
every later write is outside their cuts. The check needs no running server.
