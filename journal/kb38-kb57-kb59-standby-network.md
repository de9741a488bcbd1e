# KB38, KB57, KB59: limits of the network between standbys

KB57 and KB59 were fixed later; see [send-path.md](send-path.md).

**Found by** runs on separate machines ([direct-frames.md](direct-frames.md)). The figures here are simulated, at a load of 4 MB/s, and each bug has an expected
failure in `StandbyBandwidthScenarioTest`.

## KB59: congestion adds link traffic (partly fixed)

**Direct frames.** A standby took a peer for failed after 300 ms without its state, although that peer's frames kept arriving on other connections. Now frames and repair
replies count as activity too. Without that, `congestionThatDelaysPeerStatesStartsNoDirectFrames` counts 180 direct frames. A peer that sends nothing for 300 ms still counts as failed.

**Retransmissions** are the greater part, and remain. An agent sends a frame again when its node has stored it but forwards nothing, and congestion looks the same. With 0.5 MB/s for
each pair, the link carries 1.54 bytes for each payload byte. The test now divides by the payload that was sent, because with the written bytes a backlog hid the retransmissions.

One attempt was built: while all three nodes have delays, leave out none and retransmit stored frames only after 16 s.

| Delay that counts as congestion | Greatest ratio of sent to distinct frame bytes | Worst window with one slow pair and short pauses of all nodes, ms |
|---|---|---|
| None, as today | 1.60 | 1,164 |
| 60 ms | 1.12 | 1,795 |
| 150 ms | 1.18 | 1,311 |
| 250 ms | 1.19 | 1,164 |

Each figure covers four or six seeds. No variant keeps rule 7, because the first delay cannot be told from a failure. On a saturated link all nodes have delays, so a real
failure could then wait for the long timeout. The attempt was dropped.

## KB57: the window exceeds 1 s without a fault (open)

Three nodes need a third of the load between each pair, and two nodes half of it. Three seeds each, for 7 s:

| Each pair, MB/s | Worst loss window, ms |
|---|---|
| 2.5 | 187, 206, 194 |
| 2.0 | 271, 244, 276 |
| 1.7 | 1394, 1565, 995 |
| 1.4 | 1867, 1849, 2174 |
| 1.0 | 3843, 4116, 3744 |

So the measured limit is half of the load. Between a third and a half the capacity would suffice. The attempt above, with 250 ms, did not reach it: at 1.6 MB/s it gave 772 to 1,691 ms, against 1,144 to 1,929.
Ten times the peak and uploads that outrun the disks were not reproduced.

## KB38: a second standby fails during a repair (open)

A cut is saved when two nodes have all of its data (P1). After the second failure, one of them is the node that is catching up, so no cut can be saved before it has received what it missed.
After an outage of 10 s, with 10 MB/s for each pair and a second failure 0.5 s after the return, that transfer takes at least 3 s. Eight seeds gave windows of 3.9 to 4.2 s.
Shipping the missed data across the link too would shorten that, but needs the sources to keep it for a third node, and cannot help an empty one. It was not built.

For the same reason `standby-faults.toml` still starts each fault after the previous repair (KB77).
