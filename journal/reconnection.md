# Reconnecting after a partition

The loss window must be normal within 1 s of a host's return. A dialer made one attempt at a time with a 900 ms
timeout, so that alone could use the second. And a connection that outlived a short partition waited for TCP: with a
first timeout of 280 ms, retransmissions come at 0.28, 0.84 and 1.96 s.

| Option | Verdict |
|---|---|
| A short connect timeout | Never connects over a long round trip, or to a cold JVM |
| A short silence timeout | Every pause of a peer would cost a connection and its frames in flight |
| Overlap whole attempts | A paused standby would resume to 16 TLS handshakes for each dialer |
| Overlap TCP handshakes, but at most two TLS handshakes | Chosen: one attempt every 150 ms, at most 16 |

A connection that is silent for 0.7 s gets a replacement beside it, which takes over unless a ping returns on the old
one within 100 ms of its opening. A heartbeat is not enough, because the two directions back off separately. A
connection on which no ping has returned yet is not replaced, or a long round trip would replace it forever. Part of
a message counts as input, so a large reply on a slow link is not silence.

With the peak load at `--scale 0.05`, 80 ms and an overloaded machine, a source host was cut off for 1.3, 3 and 4.6 s.
The loss window was normal 0.22, 0.58 and 0.58 s after its return, backlog included (one run). That emulation has no
retransmission backoff; `DialerTest` models the worst one, a connection that never resumes.
