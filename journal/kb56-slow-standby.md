# KB56, KB67: one slow standby raised the loss window above 1 s

**Found by** `slow-standbys.toml`, which reached 3.4 and 4.7 s at a quarter of the peak. A review of the tests found that
`SlowStandbyScenarioTest` allowed 1,500 ms (KB67).

## Cause

[slow-receivers.md](slow-receivers.md#the-loss-window-beside-a-capped-node) has the trace. An agent measured a node mostly by the frames that it sent there, so a node that
it left out looked healthy again after a few seconds. The copies that the slow node lacked counted against the nodes that forward to it. And a retransmission could go
to the same node again.

## Fix

- `ThirdCopyTracker` measures for how long a node has lacked frames of *both* peers. That *receiving delay* counts against the receiver, and is subtracted from the
  forwarders' delays. Forwarding continues while the node is left out, so the measurement needs no frame that a cut waits for.
  It counts only once it exceeds the time that the peers needed for that frame. Without that condition, three equally slow disks made one node a slow receiver for good,
  and `TightDiskScenarioTest` had 92% of its samples under 1 s instead of 99%.
- `ReplicaGroup` leaves out a slow receiver before any other node. Of several, it takes the one that is furthest behind, so a short stall of a healthy node
  does not send frames to the slow one.
- A retransmission goes to another node if there is one.
- `FrameForwarder` adds nothing to a queue that is 2 s old. The slow node now gets all its frames from its peers, and without this limit they sent it
  2.02 bytes for each byte on the link: once by repair, and once from the queue.

Worst loss window in ms of simulation seeds 1 to 8, measured before the last change. The load is about 12 MB/s.

| One standby's limit | Before | After |
|---|---|---|
| 2.5 MB/s each way | 779, 668, 1144, 792, 1173, 1160, 844, 731 | 643, 666, 643, 641, 625, 642, 634, 623 |
| 5 MB/s each way | 710, 868, 744, 999, 793, 688, 806, 690 | 259, 621, 633, 603, 589, 379, 514, 537 |
| 2.5 MB/s inbound | 777, 1141, 1155, 1158, 1201, 1143, 1159, 1152 | 606, 621, 646, 641, 626, 604, 623, 641 |
| 2.5 MB/s outbound | 394, 385, 457, 364, 364, 367, 380, 418 | The same |
| Empty disk and 1 MB/s, at a load of 4 MB/s | 828, 681, 653, 660, 656, 908, 645, 706 | 180, 160, 176, 176, 181, 180, 177, 181 |

On real processes, `slow-standbys.toml --scale 0.25 --no-restore` passed three of three runs of c32e0d1a on a quiet machine with 32 cores. The worst windows were 723, 662 and
583 ms, all in the first second of the first cap. The p99 was 229, 166 and 203 ms, and the link carried 1.005 to 1.015 bytes for each payload byte. One run of a shorter
schedule at a load average of about 190 failed with 8.3 s; its cuts were 2 s old before the first fault.
With the condition for equally slow disks, three runs of b98430be passed with 718, 711 and 634 ms.

## Tests

`StandbyBandwidthScenarioTest.oneSlowStandbyKeepsTheLossWindowUnderOneSecond` was an expected failure. `SlowStandbyScenarioTest` allows 1 s again.

## Cost

While a node receives slowly, each of its peers forwards half of the frames instead of a third. The frames that are on their way to it when it becomes slow
still wait 400 ms for their retransmission.
