# Where a cut of real servers spends its time

## Problem

The p99 loss window should be 200 ms at a round trip of 80 ms. The demo had 1,879 ms at 55 payments a second. With replicas at 200 payments a second, the backup saved almost nothing.

The limit is 100 ms of epoch, 40 ms of link and the standbys' syncs, about 150 ms. That leaves about 50 ms for the closure, its commit and the reading.

## Method

`machine-faults.toml` without its faults, for 45 s at `--scale 0.05`: 200 objects, 6,000 transactions and 15,000 messages a second, on three PostgreSQL servers, three brokers and four MinIO nodes.
All ran on one otherwise idle machine with 32 virtual CPUs, of which they used 21 to 22. Temporary log lines timed each step, from second 22 to 44. Old and new code alternated.

| | Before (5e7ae314) | After the first four changes below |
|---|---|---|
| p99 loss window from second 20, ms | 37,628, 43,831, 40,779 | 6,221, 7,440, 3,193 |
| Takeovers without a fault | 17, 18, 15 | 3, 3, 3 |
| The clients' write latency, p50 and p99, ms | 35 to 149; 490 to 6,410 | 36 to 67; 685 to 2,161 |

The servers themselves are near their limit there: a write takes 35 ms or more at the median, and a Kafka metadata request 4 ms. The table has the best of the three later runs, in ms since the epoch ended.

| Until | p50 | p99 | Waiting for |
|---|---|---|---|
| The closure starts | 21 | 143 | Raft, and the previous closure |
| PostgreSQL proposes | 43 | 351 | Its commit (3), then computing |
| S3 proposes | 64 | 281 | The journal's end (3) and entries (2), the last downloads (2), the marker topic (7), a HEAD (8) |
| Kafka proposes | 66 | 479 | Metadata (4), two offset requests (6), a fetch (5), decoding tokens (5) |
| The cut is closed, after three rounds | 100 | 622 | Extensions, which repeat those requests |
| The slowest delta is read | 135 | 1,189 | Raft, then computing |
| Two standbys have acknowledged it | 276 | 1,634 | The round trip, and their syncs |

The long tail is the start of the load: every JVM compiles at once, the first closures take seconds, and each later one covers the backlog of the last. In the two worse runs, closures still followed each other without a pause at second 44.

## Changes

The later changes, which concern faults, are in [real-services-faults.md](real-services-faults.md).

Only their sum was measured on the idle machine. The figures here are from the traces and profiles.

| Change | What it removes from each cut |
|---|---|
| One GET when the journal entry arrives, instead of a HEAD in the closure and a GET after it | Two rounds of 20 requests; 2 ms remain |
| No sync of the agent's journal, which is a cache, and no second check of the marker | Two syncs (3 to 5 ms), and three or four requests to Kafka |
| A token in canonical order is not sorted again | 40% of the Kafka agent's source thread |
| [A busy writer is not replaced](takeover.md#busy-writers) | The repeated backlog |
| The bucket's HEAD runs during the write to the marker topic | 7 ms |
| Kafka's metadata is read once, not twice | 4 ms |
| The JDBC wrapper's statements are prepared | Planning two queries in each transaction |

A prefetched result says that a version was its key's newest. It is discarded when the cut gains any version of that key, or it could replace a newer one.

## Not built

- **Shipping objects before their marker.** `--scale` also scales the link, so an epoch's objects take 16 ms of it at any scale. That gain would cost several writes to the marker topic in each epoch.
- **Shorter epochs.** They help only while a closure is shorter than one.
- **Smaller tokens.** A client that has published to 64 partitions stores up to 64 positions in each of its next writes.

## Wrong guesses

- That the S3 agent was the only problem. Most of the lost time came from takeovers, each of which discarded the backlog's work.
- That a silent S3 endpoint needs a shorter timeout. An overloaded one would then fail too. A read is now also sent to the next endpoint if its own has answered no request for 100 ms.
