# Slow receivers and bounded queues

## Problem

With one standby's network capped, its two healthy peers ended with `OutOfMemoryError` in `NettyConnection.writeBatch`.
[standby-memory.md](standby-memory.md) had added up the heap, and had left the direct buffers of replies unbounded.

`bench` could not cap a host, so `limit_network` came first. Holding messages in the dialer's decorator, as `partition` does, would
have hidden the fault: an accepted connection's queue grows only if the other side stops reading. `BandwidthLimiter` therefore sits below TLS
in the capped process. It also fixes the receive buffer at 256 KiB, because an autotuned one can hide seconds of backlog.

At a quarter of the peak and 100 Mbit/s, both peers ended within 15 s. Both failed allocations were of 3.15 MB: one repair reply.

## Cause

The capped node misses forwarded frames and asks for them. A reply of 3 MiB shares 12.5 MB/s with a dozen other connections, so it takes
longer than the timeout of 1 s. The node then asked again, for each of up to 16 stripes, and its peers answered every request at once.
The forwarder, the first suspect, was innocent: it checks its queue. An empty replacement repairs in the same way.

The simulator had three blind spots. It had no cap for one host, it never compared a queue with a limit, and without
serialization it counted a repair reply as 100 bytes. It also lacked `onProgress`, so a slow message would have looked like silence.

## Options

`SlowStandbyScenarioTest` caps one standby at 1 MB/s for 20 s, at a load of about 4 MB/s. The figures are the bytes that the peers send to it
for each byte on the link, with an intact and with an empty disk.

| Variant | Peers' queues | Bytes |
|---|---|---|
| Before | Above 128 MiB after 12 s and 8 s | |
| Only `ReplyScheduler`: a read waits for memory | Bounded | 6.9, 11.1: the repeated requests wait, and are all answered later |
| Only `RepairConnection`: no repeat on an open connection | Bounded here, but one reader with 200 requests passes 48 MiB | 1.2, 1.3 |
| **Both** | Bounded | 1.4, 1.2 |
| Both, and a timeout that follows the measured reply time | Bounded | 1.4, 1.2 |

The adaptive timeout was meant to stop a capped node from fetching each reply from both peers. An empty node at 10 MB/s caught up in 16.3 s with
it and in 16.1 s without, so it was deleted. Commit 47e7494 has it; the third row was measured with it.

Not built:

- **Dropping a reply when the queue is full.** The disk read would be wasted, and the requester would need its timeout again.
- **One shared budget.** A few stalled restores would starve repair. Beyond 32 MiB each idle connection still gets one reply, up to 96 MiB.
- **Only closing connections.** A capped node might never receive a whole reply. Closing remains as the last resort, at 48 MiB for a connection and
  128 MiB for the process. The simulated network fails the run at those limits instead, so flow control alone must keep them.

## Real processes

One run each at `--scale 0.25`, on 10 cores of a machine that other jobs used too.

| Run | Load average | Exits | Worst loss window | Standby's peak RSS |
|---|---|---|---|---|
| 100 Mbit/s for 30 s, before | 3 at the start | 2 | 28 s, until the run ended | 1,022 MB |
| The same, after | 27 | 0 | 2.7 s | 838 MB |
| `slow-standbys.toml`: 100 Mbit/s; 20 Mbit/s and 200 ms; 20% CPU; wiped | Up to 57 | 0 | 4.7; 2.4; 0.24; 0.81 s | 878 MB |

The workload's limit of 1 s is missed. In the simulation the window returns to 140 ms and rises to 0.7 to 1.2 s every few seconds. The next section
has the cause.

`ReplyScheduler` does not slow a restore of 1.1 GB of stored data. In three alternating rounds of two restores, at a load average of 52 to 83, they took
8.0, 6.8, 7.5, 6.2, 7.2 and 5.9 s with its limits, and 8.6, 6.9, 7.7, 6.1, 7.2 and 5.7 s without. A restore that the standbys limit was not measured.

Seeded runs cap hosts too, but their load is too light to reach the limits, so there is no mutant. The scenario test fails without either part.

## The loss window beside a capped node

The scenario with an empty disk came close to its limit of 1.5 s. A trace of every frame older than 400 ms in simulation seed 6 shows three causes:

1. The capped node's delay decays, so about every 3 s the agents send it frames again.
2. `ThirdCopyTracker` attributes the capped node's missing copies to the nodes that forward to it. Their delays were 80 to 190 ms and
   its own about 50 ms, so agents left out a healthy node.
3. A frame counted as overtaken only after 200 ms plus two round trips of its connection, which include the queue at the capped
   node. The frames that held up cut 121 were sent again after 1,001 and 1,277 ms.

The third was fixed first: a frame that its node lacks now counts as overtaken after at most 400 ms. Such a retransmission uses the existing
budget, and a long backlog gets none. Limiting the round trips in the loss timeout too was not built, because that timeout has no budget.

| Variant | Worst loss window in ms, simulation seeds 1 to 24 |
|---|---|
| Before | 1318, 997, 1031, 1332, 1310, 1398, 1330, 1229, 1138, 1304, 1263, 1052, 1217, 1305, 1217, 1185, 1203, 1371, 1340, 1229, 1217, 1161, 1238, 1140 |
| At most 400 ms | 1015, 689, 1161, 852, 896, 1151, 912, 1139, 967, 1158, 923, 755, 872, 660, 665, 687, 1040, 1001, 687, 659, 684, 887, 658, 697 |

In the two traced windows that still exceeded 1 s, the retransmission went to the capped node again. That and the first two causes were
[fixed later](kb56-slow-standby.md). This change was not measured with real processes.

## Other queues

| Queue | Finding |
|---|---|
| Repair replies that wait for the disk | 3 MiB more for each source. Now 52 MiB in all |
| A stand-in's replies | 8 MiB for each connection and no total: 60 clients that did not read stopped a server with a heap of 384 MiB. Now a quarter of the heap |
| The wait endpoint | Responses for a caller that reads none, and 2,048 bodies of 256 KiB. Both are bounded now |
| Received messages | Only for each authenticated connection: one partial message, and about 2 MiB that wait for the event loop |
| A stand-in's partial requests | Only for each connection: 4 MiB |

## Inventories

Every acknowledgement listed each incomplete frame set, and an abandoned upload stays one for 6,000 epochs. With 3,600 of them the simulated standbys
sent 3.9 MB/s instead of 23 kB/s, even with short ids. Now both ends of a connection keep the table, and an acknowledgement has only its changes.

Expiring chunks sooner would resend slow uploads. Having the agent name its live uploads would need more state, and would not help with
thousands that are live but slow. A repair request still carries the whole inventory, inside the region.
