# Seeding speed

**Problem.** A source seeded at 40 to 80 MB/s. `workloads/long-outage.toml` leaves 10 s for a queue of 793 MB and an object store of
922 MB, and missed its windows. The link would carry 500 MB/s, and one thread compresses about 900 MB/s.

A profile showed the agent's source thread busy for only half of the time, so the window, the bytes in flight and the round trip were
traced every 100 ms. There were three limits, one behind the other.

| Limit | Evidence | Change |
|---|---|---|
| The window yielded to 10 ms of queueing | On a busy machine the round trip was 85 to 190 ms on a link at a fifth of its capacity, and the window stayed below 1 MB for seconds | Seeding tolerates 80 ms, and grows slowly above 10. No cut can be saved before the base, so that queue delays none. Deltas keep their own, larger window |
| One thread read and compressed, 256 KiB at a time, between markers and deltas | About 2 µs for each message: two thirds in reading RocksDB, one third in encoding | One thread reads and one encodes, up to 4 MiB ahead |
| RocksDB advises random access | Each object of 20 KB took about 450 µs, although each file is in key order | Read-ahead stays on for a snapshot |

`./crosscut bench --workload workloads/long-outage.toml`, one run for each row, on a 32-core VM with a load average of 20 to 40:

| Code | Queue, MB/s | Objects | Database | First cut after the link returns | `brief` windows |
|---|---|---|---|---|---|
| Before (8da66fa), while profiled | Not traced | Not traced | About 50 | None within 13 s | Two missed |
| Tolerance and threads | 184 | 43 | 139 | None within 13 s | One missed |
| With read-ahead | 165 | 158 | 184 | 8.0 s | All hold |
| **With a window of at most 32 MiB (ed904cd)**, on tmpfs and without CPU priority | Not traced | Not traced | Not traced | 10.5 s | All hold |

The threads alone, with the old window, gave 59 MB/s for objects and 58 for the queue in a shorter run on tmpfs. The tolerance was not
measured without them. The smaller window was meant to lower the agent's RSS of 527 MB, and did not: 549 MB.

Small records are now limited by the one thread that iterates RocksDB. Reading streams in parallel would need unbounded buffers, because a
base is in stream order. About 2 s pass before the first byte, half of it in waiting for acknowledgements that could make the reseed unnecessary.

The recovery from the first, short outage involves no seeding. It took 1.54, 1.65, 1.23 and 2.72 s in the four runs, against a limit of about 1.55 s.
