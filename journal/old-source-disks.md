# What an old source disk can still contradict

2027-01-08.

## Problem

Four wrong answers had one cause: a host returns with an old disk, and its service serves before anybody has compared that disk.
`OldSourceDiskScenarioTest` was written first, and 8 of its 9 cases failed.

| Wrong answer | Now |
|---|---|
| After a promotion, `wait` confirmed the old disk's new write: "cut 15 lacks record 0 of source-0, but confirms its token of epoch 6" | `unproven` |
| A rollback during a link outage went unnoticed, however far back it went within the outage | The coordinators expose it |
| A planned switchover reported every write, although an old disk had taken one before the fence; after the fence, that disk took writes for ever | The fence is refused; the agent seals the disk |
| `stranded` called a rolled-back log complete, and omitted what was written on one | Compared with the standbys' unsaved markers; listed from the start of the foreign run |

## What no protocol can detect

Take a disk copy from time T. In run A, the host loses power at T and boots later. In run B, it works on, and then boots from the copy.
If no message that it sent after T has reached a backup node, every backup node and the host itself are in the same state in both runs.
Run A must resume unaided and unflagged, so run B does too. Likewise, until the host hears a backup node, it cannot tell B from A with the
link down, where P5 makes it accept writes. So a window remains after a switchover, and a promotion that hears no agent cannot know of a break.

Evidence leaves the host once for each marker, not with each message. That widens the undetected case to about 300 ms, and to
the whole outage if all three coordinators restart while the link is down. [docs/design/guarantees.md](../docs/design/guarantees.md#limits-with-an-old-source-disk) states the limits.

## Waiting

| Option | Verdict |
|---|---|
| Mark tokens until the agent has verified the disk | [Rejected before](saved-tokens.md): it changes the token and every connector |
| Confirm nothing of an ended timeline | Also fails the waits that run across the failover, which are the payouts in doubt |
| **Apply the freshness proof to a final cut too** | Chosen. A later caller gets `unproven`, and can read the promoted services, which are the exact answer |
| Also refuse each token that any reboot has overtaken | Would cover the undetected rollback, but only for a token that was exported in time. Every ordinary reboot would end all waits of its downtime, on all sources. Not built |

The age evidence belongs to the newest cut. Once the next timeline has saved one, it proves nothing about the final cut, and is not used.

The simulation had no check of `wait`. `TokenChecker` now evaluates the production rules on every confirmed reading of every seed.

## The coordinators as witnesses

Committing each marker through Raft would survive their restart, but adds an entry for each source and epoch. They keep it in memory instead, and
an agent sends it only while no standby has acknowledged a marker of the last 200 ms. A coordinator returns it before its first record, so the
agent places no marker from that coordinator's records before the comparison.

## The switchover

The operator's evidence was checked once, and could be old at the fence. Now every group must still have each agent's confirmation, which lasts 500 ms, and an agent
confirms only while it ships, which follows the comparison of markers. The seal precedes the final cut's marker on the same thread, so a disk with that marker has the seal.

After the fence, a standby only refused the agent. Sealing on every refusal would be simplest, but an accidental unplanned `promote` would
then stop production. So a standby says whether the promotion was planned. Other groups learn that from the catalog nodes, and store nothing.

A delay between a reboot and the first write would close most of the remaining window. It is a wait for the backup, so it was not built.
