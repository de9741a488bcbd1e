# Streaming a PostgreSQL backlog once (KB2503)

**Found by** a load test of the agent. It read 1.91 bytes for each byte of WAL through an outage of the standbys, and 2.69 with 30 new connections for a large transaction. The target is 1.2.

**Cause.** Closures go on while shipping waits, so the search for tokens streamed the WAL first, and the shipping again once it had left a ring of 8 MiB.
With over 4 MiB in an epoch, the check of the probe's nonce was a third reader on two connections, and each evicted another.

| Option | Verdict |
|---|---|
| A larger ring | Forty agents would need the memory for minutes of WAL |
| Search for tokens only while shipping | The marker must be final before its delta is shipped |
| Spool all WAL that the standbys lack | Writes to disk in the steady state of a busy shard |
| **Spool what leaves the ring before the cursor has read it** | Chosen. The other options were not built |

**Fix.** `WalSpool` keeps those blocks in unlinked files of `spool_directory`, with a checksum for each. A stream that can spool skips up to 32 MiB to a nonce.
The spool is only a cache: after an error or without space, the server sends the WAL again.

**Tests.** `ProductionLoadTest.backlogIsShippedWithoutStreamingItAgain` and `backlogIsStreamedAgainIfItsSpoolFails`.

**Cost and limits.** A backlog is written to the agent's disk, up to 4 GiB and 1/32 of the free space for each stream. What exceeds that, or precedes a takeover, a reconnection or a pause of 5 s, is still read twice.

## Measurements

[`repro/speed/measure_postgres_agents.py`](repro/speed/measure_postgres_agents.py) runs real processes on one machine, on tmpfs, without a delay to the standbys. A relay counts what the first shard sends to its agent.
The outage stops all standbys with SIGSTOP. The age is that of `status.json`, sampled about every 40 ms. Each row is one run, after which every restored shard had production's rows.

| Load | Phase | Read for each byte of WAL | Age: p50, p99 ms | Agent: cores; resident MB |
|---|---|---|---|---|
| One shard, 17 MB/s, on 4 busy cores, **before** | Steady | 1.00 | 95, 204 | 0.33; 301 |
| | Outage of 8 s and drain | 1.91 | | 0.20; 316 |
| | 200 MB of rows and one record of 100 MB | 2.69 | 292, 1,004 | 0.51; 348 |
| The same on 8 busy cores, **after** | Steady | 1.00 | 90, 218 | 0.33; 297 |
| | Outage and drain | 1.00 | | 0.27; 301 |
| | Large transaction | 1.03 | 327, 661 | 0.62; 301 |
| One shard, unthrottled on 8 connections (250,000 rows and 90 MB a second), 32 cores, after | Steady | 1.01 | 121, 172 | 0.76; 297 |
| | Outage of 5 s, drained in about 2.5 s | 1.01 | | 0.70; 320 |
| | 1 GB of rows and one record of 100 MB | 1.00 | 164, 446 | 0.71; 325 |
| 40 shards with 3,000 rows a second each, 32 cores, after | Idle | | 96, 149 | 0.25; 268 |
| | Steady | 1.01 | 134, **433** | 0.20; 286 |
| | Outage of 10 s, drained in about 3 s | 1.01 | | 0.16; 288 |

- An idle shard gets 1.1 kB of WAL a second, and sends its agent 4 to 7 kB.
- At 40 shards, the commits' p99 was 4.2 to 4.8 ms when steady, and 4.0 to 4.5 in the two intervals of 3 s around the drain. On the unthrottled shard it was 7.9 to 11.0, and 7.5 to 10.5. So this drain cost production nothing measurable (KB58), but there were idle cores and no disk.
- **The p99 age at 40 shards misses 278 ms, and I have not found why.** It has about 200 samples, from 15 s after the load's start, with 46 JVMs that had no start-up cache. The measured agent was mostly idle. With `CROSSCUT_TRACE=1` the script summarizes the phases of the cuts, but that part has never run.
- An idle agent takes 0.18 cores after a minute: 0.10 on its event loop, 0.04 on the source thread (4 ms for a cut), and 0.01 to watch the server. That was on a busy machine. The event loop's share is the next lead.
