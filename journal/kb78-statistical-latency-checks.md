# KB78: no check applied the 5 ms of P5 to each write

**Found by** the project's own records.

**How it showed.** `bench` needs most of a stream's writes to be slow, and allows 250 ms on saturated CPUs. Its direct timer covers only the control block. A rare wait elsewhere passed.

**Cause.** On a real machine, single writes take over 5 ms without any backup, and a client cannot see why. A stricter limit there would fail by chance, so those checks are unchanged.

**Fix and test.** `WriteLatencyScenarioTest` writes to the real commit log every 4 ms of simulated time. Every write must end within 5 ms while the agent is paused or killed, all coordinators or
standbys are down, the link is down, or the source is reseeded, and during each recovery. A second case shows that one pause of 9 ms is detected.

**What remains.** The simulator has neither the stand-in's sockets and state store, nor competition for CPUs and disks, which is KB58.
