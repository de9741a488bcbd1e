# Measuring retention without wall clocks

2027-01-08.

Rule 14 says that a step of the wall clock expires nothing early. Expiry cannot be undone, so the catalog needs a
lower bound on a cut's age that survives restarts and elections, in bounded space.

| Option | Result |
|---|---|
| The leader's wall clock | Built as a mutant: 17 of the 50 random-fault runs failed |
| Count epochs | Not built. Epochs stop in an outage and jump at a new incarnation, and `epoch_interval_ms` can change |
| The leader adds up its monotonic time since its election | Not built. Each election loses up to one tick, so elections more frequent than ticks stop expiry |
| Every member adds its monotonic time since it applied the last command | Chosen |

A command is applied after it was proposed, so the sum never exceeds real time, whichever member leads next. The log
keeps at most one `(time, announced cut)` sample for each 256th of the retention, and drops those behind the floor
candidate: at most 258 samples after a simulated year.

The leader commits a tick every 5 s at most. With that fixed interval, three members that lose power every 4 s never
committed any time. The interval now starts at 100 ms and doubles with the uptime.

## Leases

Renewals go through the log, so an election does not revive a dead owner's lease. But catalog time also runs while
there is no leader, when no owner can renew. A new leader therefore waits 10 s before it removes a lease. The first
test of this passed without the wait, on its one seed. With six seeds and outages that start at different times,
two runs fail without it.

## Idle cost

| Raft timers | Traffic of the idle group, simulated |
|---|---|
| The coordinators' (heartbeat 25 ms) | 42.5 KB/s |
| Four times slower (chosen) | 19.7 KB/s |

With the slower timers, a simulated promotion that starts at the instant a standby loses power takes 35 ms if that
was a follower, and up to 0.8 s if it was the leader (25 seeds). The start of the `promote` process hides that.
