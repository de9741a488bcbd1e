# Saturated processors

## Problem

On 8-core machines at `--scale 0.1`, `seeding.toml` saved no cut in 35 s and `stalls.toml` did not recover. The suspect was TLS
handshakes, repeated after silence timeouts.

## Diagnosis

Both workloads ran at that scale with all processes and the runner on four cores, which other work used too. The logs showed two other causes:

1. **Spares killed their active agents**, in each of six runs. An agent that waited 300 ms for a processor counted as
   hung. Each kill started another JVM, and made seeding start over. This is the feedback loop.
2. **Starting costs more than running.** A node needs about 3 CPU seconds before it listens, and then compiles. Several runs ended
   before the nodes had started. That costs time in proportion, but much of it.

The handshakes were not counted in those runs. Their loop is real in the simulator, though.

## Changes

| Change | Effect |
|---|---|
| A spare waits 10 s for a process that has a runnable thread, and still 300 ms for a stopped or blocked one (9bfecd0) | No kill in four runs |
| A dialer adds the duration of its last handshake to its timeouts, and does not count its own pauses as silence (eea968b) | Not enough. In 40 consecutive stalls of 3 s a dialer made 77 attempts, and with 6 s it lost 21 connections |
| It also adds any silence that the connection survived. The margin is at most 8 s, and decays by a quarter of the time in which the peer is prompt (1f8acf4) | At most 8 attempts and 3 lost connections (`SlowPeerTest`) |
| [Cheaper credentials and less inlining](jvm-options.md) | A standby listens after 2.0 to 2.3 s of user time instead of 3.0 to 3.4 s. Touching its heap adds 0.65 s of system time |

The margin has a price: a partition that begins soon after a pause of the peer is detected later, by up to that pause.

Asking the kernel whether the peer's host still acknowledges was rejected. It says nothing about the other direction's
retransmission timer, and a relay acknowledges everything.

## Result

Single runs, extended to 70 s. The old code ran only for the original 35 and 38 s, in which it reached 28% of the offered bytes.

| Workload | Offered load reached | Loss window |
|---|---|---|
| `seeding.toml` | 99% | Seeding ended after 39 s; then at most 284 ms |
| `stalls.toml` | All | Grew to 34 s, stayed there for 18 s, and had fallen to 3.8 s at the end |

The cluster and the runner used 3.6 and 3.95 of the four cores.
So both make progress, but neither passes in its original duration on four shared cores. The 18 s in which cuts advanced only as fast
as time are not explained.

## Work for each epoch

With about 90 processes on one overloaded machine the window grew to 118 s. To reproduce it, 27 sources (61 processes) ran on eight cores with 400 payments a second, and
60 busy loops joined them for 18 s. Each runnable thread had a tenth of a core.

The standbys' event loops were always runnable. In a profile a quarter of their samples was in receiving frames, mostly in decoding manifests, which grow with
sources times clients. That work depends on the number of epochs, not on the bytes that the services commit. Once ten epochs a second exceed a loop's share, the
backlog of epochs grows with time. The dependency check makes it worse: it has 16 cuts in flight, and each needs two passes through that loop's queue. This probably
also explains the 18 s above.

| Option | Verdict |
|---|---|
| Make an epoch cheaper | Moves the threshold, and leaves the growth beyond it |
| Lengthen epochs whenever many are unsaved | An outage of the link would then coarsen the history for no gain |
| **Lengthen them only while two catalog standbys report late timers** | The leader keeps five epochs unsaved, and opens one at least every 2 s |

| One run each | Window at 10, 20, 30, 40 and 50 s, in s | Write latency p50, s |
|---|---|---|
| Fixed interval | 7.7, 13.6, 18.3, 22.8, 14.1 | 16.7 |
| Longer epochs | 5.5, 9.1, 4.9, 3.7, 7.0 | 15.2 |

Those eight cores are overloaded even without the busy loops. With seven sources they are not: 100 busy loops raised the window to 4.4 s, and it was under 1 s within 2 s of their end,
without longer epochs.

Standbys outside the catalog group send no beacons, so their overload lengthens no epoch. Limits that count epochs, such as the lead of one agent over another, span
more time while epochs are long.
