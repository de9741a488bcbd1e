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

## The resulting trimming rules

A background thread deletes the log segments, and the blobs of deleted or overwritten objects, that precede both
RocksDB's last flush and the agent's `retain_from`. A flush happens at least every 10 s. Without an `[[agent]]`, nothing
is retained. After a reboot, everything is retained until the agent sets `retain_from` again.

The *backlog* is the log after `retain_from`, plus the blobs that it made obsolete. The server drops it, with a warning,
when it exceeds `backlog_limit_bytes` or the disk's free space. The agent then reseeds the source, and the skipped cuts
form a gap. A blob that the standbys already have is freed instead, and one large blob that they lack may exceed the limit, but not the free space, for 5 s.
The default of 100 GB covers an outage of about an hour at 25 MB/s.

What the standbys have but no announced cut contains is kept too, for `crosscut stranded`. At the same
limit it is dropped first, without a reseeding.

Up to 768 MiB of the log stay in the page cache, so that a short backlog is shipped without reading the disk.

A segment is an eighth of the limit at the server's start, and at most 64 MiB. A backlog of less than one segment is
dropped only if its blobs exceed the free space, so a limit that is lowered below that size needs a restart.

Freeing space needs none. A server exits when a write meets a full disk. With less than 256 MiB free, its next start first deletes spare
segments and abandoned uploads, and then the backlog if that exceeds the free space. That includes the overwritten blobs of an open snapshot.

An upload is deleted when its connection ends or the server restarts. A download fails if its object is overwritten and
trimmed before it ends.

## The resulting snapshot rules

The agent seeds from RocksDB's last flush, which is always the state at a block boundary. It hard-links the store's
files into `snapshots/` and opens them read-only, so the server may be busy, paused or stopped. Until the snapshot is
closed, those files and the snapshot's blobs stay on disk, outside the backlog limit. Allow
space for a second copy of the data that changes or is compacted during seeding. The server deletes the obsolete blobs if they exceed the free space,
and an agent that still needs one seeds again. A snapshot outlasts its agent's process, so that the next one resumes the seeding. Until then the server
deletes it if the files that only it keeps exceed the free space, or if the configuration has no agent for it.
