# When the network between standbys is slow

2027-01-08. One `single-faults.toml` run on separate machines had reached 4.3 s, without a trace. I had suspected an object host that was
short of CPU, or a bug in the transport. Both guesses were wrong.

## The cause

Three standbys whose pairs carried 58 to 97 MB/s each way reproduced it: worst windows of 1.7, 7.5, 4.8 and 12.2 s on 8da66fa. A temporary
patch logged each agent's window and delays, and each standby's received and repaired bytes, ten times a second.

1. While standby 0 is paused, the other two must exchange 60 MB/s each way. At times they carried 45, and the window reached 2.5 s.
2. Standby 0 then repaired its 360 MB at 30 to 80 MB/s. It was not done when standby 1 was killed 5 s later, so no two nodes held a new cut.

**The rates between these machines changed from minute to minute, and every figure is one run.** For a while plain sockets forwarded only
117 MB/s of load, which is below the peak. Two runs of the chosen variant then reached 10 and 11 s.

## Direct frames

The link often has spare capacity when forwarding has none. A standby can therefore ask its agents to send each frame to every working node.

| When a standby asks | Standby paused, s | Second standby killed, s | Link bytes for each payload byte |
|---|---|---|---|
| Never (8da66fa) | 0.4, 2.5, 2.5, 0.4 | 1.7, 7.5, 4.8, 12.2 | 1.02, 1.03 |
| A peer is silent or catching up, and frames queue for the other | 0.8 | 11.2 | 1.19 |
| Frames queue for a peer, with or without a failure | 0.6 | 6.6 | |
| As in row 2, and also if they queue for the lagging peer or its repair blocks cuts | 0.4 | 1.9 | 1.25 |
| Also whenever forwarding to the lagging peer takes 25 ms | 0.6 | 0.4 | 1.24; nearly 3 during a repair |
| **Chosen:** a peer was silent and has not caught up, and frames queue for the other | 0.8, 0.4 | 0.4, 2.1 | 1.09, 1.08 |

- The second row was worse than nothing: a node stops reporting that it is catching up when saving stalls, which is when it needs the help.
- "Catching up" is no failure. A third node that lags slightly reports it too. In `burst.toml` the fourth row's rule sent 9% extra on a
  saturated link, and the window went from 21 to 30 s.
- The fifth row is the fastest, but it would triple the link's traffic for the whole rebuild of a wiped node.
- On a link with little spare capacity, direct frames do harm. In `SlowForwardingScenarioTest` the window is 394 ms without them and 1,411 ms with them.
  Agents now send them only after 200 ms without a queue on the link, which gives 562 ms.

Without any failure, on the same standbys, p99 of the window in ms, alternated:

| Variant | Runs | Link bytes for each payload byte |
|---|---|---|
| Chosen | 2,892, 2,525 | 1.07, 1.27 |
| Direct whenever forwarding takes 25 ms | 622, 435 | 2.1, 2.2 |
| Always direct | 909, 306 | 3.0 |

Rule 7 forbids the last two. The first row is above 1.03 mostly, I believe, because congestion can silence a peer for 300 ms, which counts as a failure.

## Agents disagreed about the slow node

In that first row, cuts were 2.5 s late although no agent had a backlog. A slow connection delays both of its nodes. Each agent left out
whichever was worse at the moment, so both kept lacking some frames. The simulation reproduces it with one pair limited to a fifth of the load:

| Which slow node an agent leaves out | Worst window, ms, two seeds |
|---|---|
| The one with the longest delay | 1,690, 1,650 |
| The one that holds the oldest cut, then by delay | 1,678, 1,706 |
| The first in the configuration, of those above half the longest delay | 1,251, 1,153 |
| The one that holds the oldest cut, then the first | 602, 619 |

I had expected the held cut to make them agree. It is the fixed order that does. **The first of the two slowest** needs no new field, and equalled the
last row for slow pairs at two other rates. With one node slow in either or both directions, it and the old rule stay under 360 ms. On the machines the gain is not
established: a p99 of 2,608 and 351 ms before against 1,289 and 1,512 with the last row, and 679 with the chosen rule against 5,449 on 8da66fa.

## Repair paced itself

With all of this, three runs on other 4-core standbys, which each received 157 to 310 MB/s from their peers, still reached 3.2, 2.1 and 1.7 s (c67fde0).
Repair ran at about 60 MB/s. It paused by the forwarding delay *to the repairing node*, which its own replies caused and no cut waited for. Agents also
avoided a returned node for seconds, so its peers had to forward it everything.

| Variant, with 120 MB/s of objects and a surge during the pause | Repaired in 5 s, MB | Mean pause, ms | Window at the second fault, ms |
|---|---|---|---|
| 8da66fa | | | 2,976 |
| With direct frames | 276, 379 | 199, 207 | 1,054, 1,704 |
| A target delay of 100 ms instead of 25 | 391 | 82 | 1,649 |
| No pacing | 590 | 0 | 889 |
| No pacing, and a returned node gets its share at once | 499 | 0 | 494 |

Unpaced repair would take an unbounded share in an overloaded group. It is now paced by the delay between the other two nodes, and a returned node gets its share
at once. Without the surge, alternated, the repair ended after 3.2, 2.4 and 4.4 s, against 4.8 and 4.3. `single-faults.toml` then passed three of three runs on
those machines, with 690, 485 and 389 ms. The machines of the failed runs were gone by then, so this is no direct comparison, and the margin to 5 s is small.
