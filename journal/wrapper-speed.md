# The cost of the Java wrappers at the peak

**Question for 32 cores.** What do the wrappers add to p99 when one process writes to 40 shards, 64 partitions and a bucket? The target is 1 ms (KB1049).

**Method.** [`repro/speed/measure-wrappers`](repro/speed/measure-wrappers) on an idle machine with 32 cores. It has 40 PostgreSQL 15 servers, one broker and one MinIO, on tmpfs, without replicas and without a backup.
One JVM with 128 writer threads has Poisson arrivals. The *peak* is 12,000 autocommit INSERTs of ten 200 B rows, 300,000 messages of 200 B with skewed keys, and 4,000 puts of 20 KB a second; *a tenth* is 10% of each.
A run measures 4 s after 9 or 10 s of warm-up, from the start of a call to its acknowledgement. The variants alternated, three times each. The cells have all three runs.

## Before (f9a7ff99)

| | Commits/s; p99 ms | Messages/s; p99 ms | Puts/s; p99 ms | Bytes of a record |
|---|---|---|---|---|
| A tenth, plain | All; 1.2, 1.0, 1.2 | All; 8.6, 8.7, 8.6 | All; 4.7, 4.7, 5.1 | 238 |
| A tenth, wrapped | All; 14.8, 11.4, 12.4 | **9,200 to 9,900**; over 8,000 | All; 26.5, 21.8, 27.6 | 1,750 |
| Peak, wrapped, lz4 and batches of 256 KiB | **5,600 to 7,700**; 73, 34, 52 | **630 to 2,400**; over 2,900 | **144 to 199**; 431, 249, 317 | 640 to 1,730 |

The process used 2.1 to 2.6 of the 32 cores, so it waited: for the context's lock ([KB2501](kb2501-context-lock.md)). At the peak nearly every put lacked its token ([KB2502](kb2502-untracked-puts.md)).

## Each step

| Change | A tenth: p99 of commits; messages; puts | Peak: commits, messages and puts a second |
|---|---|---|
| Writes share a token until the context changes, and only the newest acknowledgement of a destination replaces it (bed1c161, default batches) | 3.5, 3.0, 2.1; 16.4, 16.2, 11.9; 8.1, 8.1, 5.4 | All; 1,900 to 4,100; 410 to 1,220 |
| The lock covers only array copies and the replaced entries (fbfd687f, batches of 128 KiB) | 2.5, 2.3, 1.9; 11.4, 10.8, 10.8; 7.9, 6.8, 6.0 | All; 63,000 to 70,000; all |

The two rows also differ in `batch.size`. The first row with lz4 and 256 KiB reached 3,900 to 11,900 messages a second, so the batches do not explain the second.

## After (fbfd687f, batches of 128 KiB)

| | Commit: p50; p99 ms | Message: p99 ms | Put: p99 ms | WAL bytes of a commit | Bytes of a record | Client cores |
|---|---|---|---|---|---|---|
| A tenth, plain | 0.3; 1.5, 0.9, 1.1 | 11.0, 8.4, 8.9 | 6.2, 4.8, 5.6 | 3,500 | 238 | 1.9 to 2.3 |
| A tenth, wrapped | 0.6; 2.5, 2.3, 1.9 | 11.4, 10.8, 10.8 | 7.9, 6.8, 6.0 | 4,630 | 1,050 | 2.4 to 2.8 |
| Peak, plain | 0.3; 2.0, 1.4, 1.4 | 38, 20, 22 | 8.9, 5.8, 6.0 | 3,490 | 215 | 4.9 to 5.1 |
| Peak, one context | 0.8; 6.5, 9.2, 6.1 | Only 63,000 to 70,000/s | 21.7, 21.5, 17.8 | 5,120 | 2,660 | 7.4 to 7.7 |
| Peak, a context for each thread | 0.7; 3.3, 2.8, 2.7 | Only 176,000 to 274,000/s | 20.3, 10.4, 10.3 | 3,600 | 590 | 7.2 to 7.6 |

**The target is missed.** At a tenth, the wrappers add 0.9 to 1.4 ms to a commit's p99, 0.4 to 2.4 ms to a message's, and 0.4 to 2.0 ms to a put's. One process cannot send the peak's messages (KB2505).
These figures precede the observation times that the fix of KB400 has added to tokens.

| Obstacle | Measurement |
|---|---|
| Each record has every position that was acknowledged during the last round trip to Kafka | 2,450 B of token for 215 B of record. The producer's one connection carried 100 to 185 MB/s in both overloaded variants, and the peak would need 800 |
| An autocommit statement takes two round trips instead of one, and so does each statement of a transaction (from the code) | The median rises from 0.3 to 0.6 ms. The position query adds only 6 to 16 µs to `SELECT 1` (pgbench, prepared) |
| A token above 1,500 B does not fit S3's metadata, so the put waits for a Kafka write | At the peak, the median is 5.4 to 5.8 ms with one context, and 1.8 to 2.0 with small tokens |

## Options that were not taken

| Option | Result |
|---|---|
| No carried dependencies, measured with a retention of 0 and lz4 | A record shrinks from 790 to 1,220 B to 290, and a commit's WAL overhead from 850 B to 280. It would reopen [KB1303](kb1303-carried-dependencies.md). A client would need proof that two destinations are in one backup |
| lz4 as the producer's default | A record shrinks from 1,020 to 630 B at a tenth, and from 3,300 or more to 790 to 1,220 at the peak, without a better p99. A consumer that lacks the codec would break |
| A record omits what an unacknowledged record of its partition has | Not built. That record can fail while its successor is stored, so the agent would have to verify chains of records: a new format |
| A position query without `FROM` and numeric arithmetic | Saves about 10 µs of 330 |

**Wrong guess.** I expected sharing the token to suffice, because sends outnumber commits 25 to 1. But each commit still visited about 200 entries twice under the lock, and Kafka's network thread needs that lock for each acknowledgement.

**Not measured.** Explicit transactions, transactional producers, consumers, TLS, a real network or disk, and Python. On four saturated cores, waits for the lock still reached 265 ms, and the plain clients also fell behind.
