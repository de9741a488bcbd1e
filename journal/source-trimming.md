# Trimming, snapshots and sealing at the sources

## Trimmed or diverged

**Problem.** A marker was verified by reading the log's fingerprint at its position. Suppose that a host returns with an
old disk during a link outage, and writes past its backlog limit. The position is then trimmed, the agent would reseed
automatically, and lost writes would pass as an ordinary gap. This was found by reasoning, and is now a case in
`TrimmerTest`.

| Option | Verdict |
|---|---|
| Keep the fingerprints of trimmed blocks | Grows with the log |
| The service checks the agent's journal at boot, and stores a flag | The flag needs a second protocol to clear it during reseeding |
| **Each start of the service stores a run id and its start position; markers carry the id** | One entry for each restart, and no state to clear |

The trim position is durable and published before anything is deleted, so a failed read is classified by comparing its
position afterwards. It is not rounded to a segment, because an object store can free gigabytes of blobs within one
segment of log.

The free-space rule is that the backlog never exceeds what is still free, so it takes at most half of the available
space. A fixed reserve would be too small for RocksDB's compactions on a large disk, and too large for a small disk.

## Snapshots without the service

| Option | Verdict |
|---|---|
| The service creates a RocksDB checkpoint | A paused or stopped service would hold seeding |
| Read-only RocksDB on the live directory | Compactions delete its files (RocksDB issues 9967 and 14125) |
| Secondary instance | Does not support blob files (RocksDB issue 13296) |
| Hard links, opened for writing, with the log replayed | Needs memtables in the agent, and gives it write access to production's files |
| **Hard links, opened read-only** | Needs every flush to be at a known position |

The stored checkpoint was not such a position, because later records are flushed with it. Each block is now one write
batch that includes its end position, and recovery skips the blocks that the store has. Recovery also publishes the log
before it applies any record, so no flush is ahead of `committed_position`.

`StandinBenchmark snapshot 25`, one run at a load average near 18: seven snapshots of 0.4 to 1.1 GB opened in 9 to 13 ms,
except the first, which loads the native library (276 ms). The seven logs held 24 to 99 MB each.

A snapshot pins only the blobs that are live at its position. Pinning all later garbage would let a long seeding fill
the disk. The pin is a file lock, which needs no timeout and ends with the agent.

## Does the disk level off?

Four servers each took 10 MB/s over about 10 MB of live data, with `backlog_limit_bytes` at 30 MB and an agent that
released nothing. The table has the largest directory size in MB during each 30 s.

| Written | Rows of 1 kB | Rows of 20 kB, skewed | Blobs of 1 MB | Messages, 1 s retention |
|---|---|---|---|---|
| 300 MB | 98 | 113 | 41 | 119 |
| 600 MB | 99 | 125 | 40 | 123 |
| 900 MB | 107 | 134 | 40 | 132 |
| 1,200 MB | 101 | 131 | 42 | 124 |
| 1,500 MB | 106 | 134 | 42 | 130 |
| 1,800 MB | 103 | 134 | 41 | 135 |

## Sealing

An acknowledgement from the service would fail for a stopped service. Instead the service sets `writing` before it checks
`sealed`, and the agent sets `sealed` before it checks `writing`, as in Dekker's algorithm. A service that was killed with
`writing` set may have a durable record that its restart will publish and a retry will acknowledge, so the seal stays
unconfirmed until then.
