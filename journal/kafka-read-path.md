# Reading Kafka at the peak and at the limits

## Question

How many bytes does the agent read for each that it backs up, what does each step of a closure cost at 300,000 messages a second, and do cuts continue with 4,096 partitions, 1,000 groups and records of 8 MiB?
The peak's producers, brokers and standbys need more than four cores, so it runs on one machine with 32.

## Method

`repro/kafka-load/run_kafka_load.py`. Partition i gets a share of 1 / (i + 1), and the values are random. Fetched bytes are those that the agent's sockets to the brokers have received.
Before is f9a7ff99, and after is 7069b6b0 or its Kafka changes alone. An age is that of the status page, which is polled, so it is no loss window.

## Bytes and limits

One run each, with all processes on four cores of a busy machine.

| Measure | Before | After | Target |
|---|---|---|---|
| Fetched for each byte of a backlog of 510 MB on 120 partitions, records of 5 KB | 2.00 | 1.01 | 1.2 |
| The same with records of 600 KB | 2.44 | 1.01 | 1.2 |
| Idle, 120 partitions with three replicas, MB/s | 0.26 | 0.26 | 1 |
| Idle, 4,096 partitions on one broker, MB/s | No cut | 2.99 and 3.05: **a miss** | 1 |
| 4,096 partitions, 1,000 groups of 64 partitions, 5,000 small records and one of 8 MiB less 200 bytes a second | [No cut](kb1029-kafka-marker-size.md) | Cuts at a median age of 0.7 to 2.3 s, at most 3.8 s | Cuts |
| Live heaps in that run, every 29 s, MB | | Agent 105, 88, 83, 70, 81; standby 44, 44, 46, 45, 37; coordinator 32, 41, 50, 58, 29 | Flat |
| Its restore, in another run | | 460,041 records and 64,000 offsets with equal checksums, in 44 s | Equal |
| 2,000 such groups, and a link that is paused for 120 s | | Live heaps of 50, 35 and 44 MB. A new cut after 10 s, and 7 s after a restart of the agent | Cuts |

The large records ended after 60 s. The coordinator's figures precede the fix of KB2442, and the last row follows it.

**The obstacle of the idle rate.** Each of the ten closures in a second needs every partition's metadata from each in-sync broker, for the [deposed-leader proof](kb1302-deposed-kafka-leader.md), and every partition's high watermark.
Those are 26 and 37 bytes with one replica, or 2.6 MB/s for 4,096 partitions. A fetch session (KIP-227) would remove the second part, and leave over 1 MB/s. By calculation, three replicas on three brokers reach 1 MB/s at 500 partitions.

At the limits, 42% of the agent's CPU samples are in encoding the marker, twice or three times in each closure.

## Each batch once

A closure reads a batch for its token at once, and a backlog ships it later. So no cache on the heap can get below a factor of 2.

| Option | Result |
|---|---|
| Close no cut until shipping has caught up | An outage of the link would become one cut, for all sources. Not built |
| A log of the evicted batches | Each partition is read at its own pace, so it needs an index entry for each batch, or for each partition of each fetch. Not built |
| One file without a name, with extents of 256 KiB for each partition | Chosen: `BatchSpool`. The heap has one entry for each extent, and the space is reused |

A broker also fills a fetch's limit with part of a batch. A fetch now asks for at least eight of the partition's batches, or else for exactly one.

The spool takes a tenth of the free space and 32 GiB at most, and any failed request to a broker discards it with the session. What it lacks is fetched twice.

## Round trips of a closure

In sequence, without transactions. `ClosureRequestsTest` fails if the two requests of a step wait for each other.

| Step | Before | After |
|---|---|---|
| Observation, for which every source waits | ListOffsets, Metadata | Both at once |
| Proposal | Fetch | Fetch; after a new offset commit, Metadata at the same time |
| Extension, and each pass over transactions | Metadata, ListOffsets, Fetch | Metadata and Fetch at once |
| Each of the two checks of a dependency on a group | ListOffsets, Fetch | Fetch |

The proof of the leaders and the read both concern the moment at which the call began, so their order does not matter. If the layout has changed, the read is repeated. A broker serves one request of a connection at a time,
so metadata has connections of its own. The old order did prove one more thing: that the proposal's leaders led after the observed commits. So a proposal confirms them again if a commit is new.

## The peak

32 cores, data on tmpfs, three brokers, one replica, 64 partitions, a link of 80 ms and 4 Gbit/s. Twelve producers each keep one context, so a value of 200 bytes has a token of about 400.
The load starts at its full rate on cold JVMs, and lasts 30 s. Old and new code alternated, with the same producers. The host delayed the machine in the second run after, and in both third runs.

| At 300,000 messages a second, 185 MB/s | Before | After |
|---|---|---|
| Median age in the second half, s | 15.7, 15.9, no result within 100 s | 14.8, 15.6, 15.6: **a miss** |
| Fetched for each byte | 2.05, 2.05 | 1.00, 1.00, 1.01 |
| Restore | | 9,000,145 records with equal checksums |

The agent does not keep up, before or after. `ClosureRounds.java` calls the source alone under that load, and falls behind too. Its first runs, in ms for each 100 MB:

| Step | Before: elapsed, CPU | After: elapsed, CPU |
|---|---|---|
| Fetching, and reading tokens | 413, 313 | 408, 212 |
| Shipping, without the agent's compression | 184, 111 | 217, 144 |
| The budget at 185 MB/s | 540 | 540 |

### Lower loads

The same machine type, one run each. After is 7efb98bc, and each build has its own wrappers. Short tokens come from a new context for every 75 records, as in `peak.toml`.

| Messages a second | Median age before | Median age after | The agent's cores after |
|---|---|---|---|
| 100,000 with long tokens, 48 MB/s | Not run | 189 ms, at most 250 | 0.58 |
| 150,000 with long tokens, 79 MB/s | Not run | 6.8 s | 1.13 |
| 300,000 with short tokens, 80 MB/s | 5.4 s | **9.5 s** | 1.15 |

The last row was [a regression](#the-possible-regression).

The source alone keeps up with ten closures a second at these loads. Each cell has the elapsed p50 and p99, and the mean CPU time, in ms.

| Step | 100,000, long tokens: before | After | 300,000, short tokens: before | After |
|---|---|---|---|---|
| Observation | 2.4, 19.7, 1.2 | 2.0, 14.9, 1.0 | 2.5, 8.8, 1.2 | 2.2, 8.7, 1.3 |
| Proposal | 7.8, 38.6, 5.7 | 7.1, 14.8, 5.2 | 13.5, 118, 9.6 | 13.6, 30.2, 10.5 |
| Tokens | 10.3, 142, 9.4 | 3.9, 13.7, 3.6 | 8.7, 130, 7.4 | 6.4, 25.4, 6.1 |
| Extension, with its tokens | 9.6, 99.5, 6.4 | 5.7, 33.3, 3.7 | 9.9, 110, 7.0 | 10.2, 38.7, 7.5 |
| Shipping | 2.0, 3.2, 1.8 | 2.3, 5.6, 2.1 | 3.2, 29.1, 3.0 | 6.4, 11.3, 5.7 |

### The obstacle

One thread fetches, reads tokens and ships, in sequence. The agent uses 1.1 cores in every run that falls behind. At 185 MB/s the source alone exceeds its budget, and waits for fetches during half of its token scan.
Once it is 64 MiB behind, it also writes and reads the spool, and each closure covers the backlog of the last.

At 80 MB/s the source alone needs a third of a core, so the rest is in the agent, which was not profiled. The suspects are the compression on the same thread, a round of the closure for each 4 MiB of tokens,
and the backlog of the cold start. A slowly rising load was not tried.

**Wrong guess.** That decoding each distinct token once would suffice. It cut the CPU time for each record from 1.4 to 0.45 µs at 70,000 records a second on four cores, where the producers sent bursts and repeated their tokens more.

**Not built.** A fetch that runs during the decoding of the last one, and decoding on other threads, or during the open epoch.

## The possible regression

Question: at 300,000 messages a second with short tokens, is the median age higher than at f9a7ff99, and where does the agent's source thread spend its time? The load needs more cores than the development machine has.

Nine cores of a busy machine with 32, one broker, six producers, and otherwise the method above. The first two builds alternated, and then all three. The first runs of a35631e6 and of the fix were profiled.

| Build | Median age in each run, s | Cores of the agent |
|---|---|---|
| f9a7ff99 | 1.5, 0.24, 0.22 | 0.97, 0.81, 0.74 |
| a35631e6 | 8.8, 7.1, 6.7, 0.18 | 1.12, 1.11, 1.10, 0.59 |
| The fix | 0.20, 0.20, 0.21, 0.21 | 0.71, 0.70, 0.72, 0.71 |

So it was a regression. An agent that the cold start had put 64 MiB behind stayed behind; in the last run of a35631e6 it was not.

**Cause.** The profile had 5.3 s of collections in 20 s. Each batch was copied out of its response, and stayed on the heap for another 64 MiB, so nearly all were promoted, and the old generation was collected every second.
Then it went to the spool in two system calls, and came back in three. Those took about 30% of the remaining time.

**Fix.** If a scan has more than the cache's size left, its batches are not copied, and go to the spool before the next fetch. The spool writes and reads 32 KiB at a time. The two changes were measured only together.

One run each beyond that. At 150,000 messages a second with long tokens, 110 MB/s, the median age fell from 6.1 s to 0.20 s. At 450,000 with short tokens, 108 MB/s, **the fix still falls behind,** with 7.2 s;
its restore had equal checksums of 13,499,736 records. The peak with long tokens was not run again.
