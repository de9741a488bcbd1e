# The CPU cost of connections

The backup used 8.9 cores over seconds 5 to 29 of `workloads/peak.toml`, against a target of 4.

## Method

All runs were on a 32-core virtual machine with a load average of 50 to 140 from other work, without the start-up cache.
CPU times come from each thread's `schedstat`. **Every figure is one run**, and other commits landed between the rows of the first
table. Where a variant is a switch, the three standbys of one run each got one, so that they share the noise.

| Code | Seconds | Cores | Compilers | Standby sockets and event loop | Their wake-ups a second | Agent event loop |
|---|---|---|---|---|---|---|
| e5dfb9e | 5 to 29 | 8.87 | 2.67 | 2.22 | 13,700 | 1.57 |
| [Positional codec](wire-codec.md) (3257a78), batches (93711bc); with a profiler and a backlog | 5 to 29 | 8.29 | 2.55 | 1.70 | 8,300 | 1.23 |
| Fewer pings (eea968b), [collectors and inlining](jvm-options.md) (4e5c6ae, 65b0d63), sockets on the event loop (0d1a8a9) | 5 to 40 | 4.67 | 0.88 | 1.07 | 2,900 | 1.07 |

## Batches

4,000 objects a second were 4,000 frames, each with 12 reads of `TCP_INFO`, its own connection, TLS write and system call, and
two tasks for the receiver's event loop. Forwarding repeated that twice. Now:

- Messages wait for the tasks that the event loop has already queued, or for 256 KiB, and are then encrypted into one buffer.
  No timer delays them.
- Frames keep to one connection for 256 KiB or 1 ms. `TCP_INFO` is read for that connection, and for the others only if it is slow.
- One read of a socket is one task. A message is decoded from the decrypted buffers, which are no longer merged.

Afterwards the standbys' socket threads spent 42% in the kernel, 22% in BoringSSL, 18% in Netty and 18% on the rest, half of it
copying payloads.

## I/O threads

| Threads | Cores of one standby, without compilers |
|---|---|
| 4 | 0.81 |
| 2 | 0.75 |
| None | 0.61 |

Without them a slower machine could not catch up ([separate-machines.md](separate-machines.md)), so neither is right. Connections
now move: to the I/O threads once the event loop has used 0.85 cores for 100 ms or its timer is 25 ms late, and back after 2 s in
which all threads together used under 0.75. Handshakes always run on the I/O threads. The thresholds are reasoned, not tuned.

## Idle connections

Each carried two pings, two replies and two heartbeats a second. Failure detection needs only the heartbeats. A dialer now pings
every 5 s unless its round trip is being read or its peer is silent, and all dialers of a process share their timer instants.
Polling `trust.pem` and the key file compares their text before it parses them (586938a): 0.04 cores in the agents became 0.01.

## Congestion control

On real TCP with 80 ms and 0.1% loss, the p99 window was 271 ms with BBR and 381 ms with CUBIC, at an MTU of 60,000. At 1,500, CUBIC
should carry under 1 MB/s on a connection. A connection whose round trip exceeds 10 ms therefore selects BBR (c5c958a), and the process
warns once if the kernel refuses.

## No gain, or not built

- Netty's pooled allocator: 0.240 and 0.262 cores for two agents, against 0.237 and 0.265 for their twins with the adaptive one.
- The Raft log is preallocated (176a408), so that a sync does not wait for the file system's journal. Not measured.
- Kernel TLS would save two copies on each side, but Netty's BoringSSL binding does not offer it.
- What remains in agents and coordinators is a cost for each message and wake-up. Only fewer of them would lower it.

The moving of sockets was reverted later, because connections stalled; see [standby-write-path.md](standby-write-path.md#two-mistakes-that-only-long-runs-showed).
[wake-ups.md](wake-ups.md) continues this work.
