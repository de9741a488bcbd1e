# Recovery from standby faults at the peak, on one machine

All figures are single runs on the 32-core virtual machine, with 5 to 13% steal and up to 9 cores of other work. The peak
alone takes about 20 cores there (runner 5, services 6, backup 8), so every recovery competes for CPU. None of these
changes has had an alternating comparison.

## The problem

`single-faults.toml` passed (473 ms), but the denser workloads collapsed. After two standbys were paused for 1.5 s, the
window kept growing for the rest of the run, and in one run the link carried 7.4 GB for 3.1 GB of saved payload.

Counters printed once a second by a patched build showed the sequence. Seven agents, each with a window of 64 MiB, came
back at once. The standbys' queues filled, their heaps grew into fresh memory, and the collector's page faults stopped the
event loop for three quarters of a second. Agents took that silence for a failure and resent: up to 115 MB/s of what a
standby received were duplicates.

## Changes

| Change | Effect |
|---|---|
| Backlogged agents share one window of 64 MiB, with at least 14 MiB each. The standby counts them, and counts an unheard agent too | Caught up 4 s after the pause instead of 6 s, and forwarding dropped nothing instead of 120 MB. The floor is reasoned, not measured: a burst on two hosts needs more than 9 MiB each |
| Four repair requests outstanding for each sequence, divided by epoch | Alone it made things worse: a wiped node's repair slowed the healthy pair, saving stalled, and a stall switched the pacing off |
| Repair stays paced while saving stalls, as long as both peers are heard | With the previous row, a wiped node gains 120 to 150 MB/s and the window stays under 500 ms |

A standby stores about 270 MB/s at most, because one thread writes and syncs in turn. That bounds repair to 150 MB/s at the
peak, and it is probably why `burst-peak.toml` fails, which needs about 290 MB/s. Overlapping the write with the sync is the next step.

## The test was wrong too

`standby-faults.toml` stopped a second standby 9 s after wiping the first, before the first was repaired. Two of three
nodes then lack the cut, and no cut may be saved. It is now two files with the same faults and limits, in which each fault
starts after the previous repair.

## Compilers

For the first 15 s, 28 JVMs spend up to 7 cores compiling, and the code that collects profiles is slow enough that the
services fall behind the load. Writes acknowledged after 10 s, of 3.5 million offered:

| JVM options | Million writes |
|---|---|
| All tiers, no replay of the startup cache's profiles | 2.1 |
| The same with transparent huge pages (**chosen**) | 2.7 |
| Replay of profiles trained with all tiers, delay factor 250 / 10, huge pages | 2.5 / 1.8 |
| Replay of profiles trained with the first tier, which keeps all roles there | 3.0 and 3.4 |
| Only the first tier on agents, coordinators and standbys | 3.4 |

I chose the last row first, and it was a wrong guess. Judged by the whole of `stragglers.toml`, the worst window of a quiet
second rose from about 175 to 210 ms, and a host that returned needed 2.1 to 2.5 s instead of 0.6 to 1.0 s. A
deployment lives in the steady state, so the optimizing compiler is back. Faults in the first 20 s of a local run measure warm-up too.
