# Retransmission and priority on the link

2027-01-07.

## When to send a frame again

Each byte should cross the link once, yet a paused standby must cost only a few hundred milliseconds. A plain
timeout cannot do both: on a saturated or interrupted link every frame times out, and the retransmissions make
it worse. So the agent uses only evidence that singles out one route:

- **The node is silent** for 100 ms *while another node is heard*. Counting only such time matters when the link
  returns: one node's acknowledgement is always first, and wall time would condemn the other two.
- **The connection closed.**
- **The frame was overtaken** by one sent 200 ms plus two of its connection's round trips later (the idea of TCP
  RACK), or 400 ms later ([slow-receivers.md](slow-receivers.md)). This catches a single stalled connection.
- **One node has it and no second one does** after 150 ms. That node cannot reach its peers, so it is avoided.

## Oldest epoch first, without credits

The design suggests that standbys grant credits. That needs an estimate of the link's capacity, and a way to tell
a host that is slow because of the link from one that is slow because of its own disk, or the link idles.

Instead the standbys only relay the oldest epoch that another agent is still sending. A host more than 300 ms ahead
of that sends as background traffic: its window shrinks while the round trip shows a queue and grows while it
does not (the idea of LEDBAT). If the oldest host fills the link, the others see the queue and yield. If it is slow
for its own reasons, there is no queue and they carry on. Chunks of unfinished uploads use the same window.

Measured on `burst.toml --scale 0.5` (commit 4b5b4a3, one run, restores shortened): worst window 18,732 ms against
a bandwidth bound of 18,465 ms, link 99.1% busy while behind, 1.002 link bytes per compressed byte. Plain
per-connection sharing has not been measured beside it yet, so this does not show what the priority gains by itself.

## The second-copy timeout was a plain timeout after all

When the one disk under all three standbys slowed down, nodes acknowledged a frame hundreds of milliseconds apart,
and the 150 ms rule fired for no reason. Their write queues also overflowed, so frames were dropped, sent again,
and read back for repair from the same overloaded disk. Now a single copy is resent only when a later frame has
reached two nodes (or after 1 s), and agents pause while fewer than two nodes report a short write queue.

| Runs in which the disk collapsed | Link bytes per compressed byte of saved cuts |
|---|---|
| Before (4d3bbc2), 4 runs | 1.36, 1.20, 1.10, 1.11 |
| After (4377c70), 3 runs | 1.07, 1.06, 1.00 |

The ratio also counts bytes of cuts that were never saved, and the collapse came at a different time in each run,
so this is an indication only. The loss window did not improve: the disk was the limit. See [baseline.md](baseline.md).

## Control messages were not free

The first version acknowledged after every fsync, pinged all 15 connections of an agent ten times a second, and
had the spare reread its directory's identity every 10 ms. I assumed that was nothing. In a virtual machine each
thread wake-up is expensive, and an idle spare used 0.22 cores. No cut waits for an acknowledgement, so they are now
periodic. At the peak, three alternating runs each (cdb6f37 against 4d3bbc2): agents 3.47 to 3.71 cores before and
2.09 to 2.18 after; link emulator 1.02 to 1.11 before and 0.58 to 0.61 after.

Routing around a standby that is catching up, and 1 MiB repair replies in place of 4 MiB, went in after one
`single-faults.toml` run peaked at 1,037 ms during a repair. Their gain has not been measured by itself.

## A lost frame at the end of a base

A seed with forged tokens stopped the cuts for another reason. A standby had dropped a base's manifest, and no acknowledgement that the agent
sampled showed it as congested. Deltas always have later frames that expose such a loss, but a base ends. A window of at most 512 KiB now
times out after 2 s, which can repeat only that many bytes on a congested link. Counting drops in the acknowledgement would be exact, but
needs every reason for a drop to be counted; it was not built. `RetransmissionScenarioTest` fails without the timeout.
