# One bucket at the peak

## Question

Does one agent keep up with 4,000 uploads a second of 20 KB, with a bucket of a million objects, and after an outage? What does each object cost?

## Method

`repro/s3/measure_s3_limits.py` runs one MinIO node, one broker, three coordinators, three standbys and one agent on a tmpfs, without a link delay. Each phase starts a new load process. *Skewed* means that 10% of the writes overwrite one of 1,000 keys,
with a log-uniform rank, and 5% delete an earlier key. Times run from an epoch's end until its cut is closed or saved, from `CutTrace`. The loss window adds up to 100 ms, and the link. Requests are MinIO's counters. Read bytes are all that the agent's
process reads, including Kafka, the standbys' replies and its jars.

The limit is one GET for each object, and three round trips for a proposal: the journal's end, its entries, and the marker's nodes beside one HEAD.

## Before (f9a7ff99)

On 32 idle cores, three runs with phases of 10 s, alternating with the first step below.

| Phase | Closed, p50 and p99, s | Saved, p99, s | GET, HEAD for each write | Listings | Agent's CPU for each write, ms |
|---|---|---|---|---|---|
| New keys, second phase | 0.8, 3.8; 1.0, 5.0; 0.8, 2.9 | 8.5, 10.0, 6.4 | 1.0, 0.9 | 38 to 41 | 1.2 to 1.3 |
| Skewed | 21, 46; 41, 49; 42, 48 | Unsaved after 40 s in all three | | 5,051 to 5,310 | |

Two thirds of the agent's Java samples were in the SDK's request pipeline, and under a fifth of those in its HTTP client. The agent fell behind, its cache filled, and each object then cost a HEAD and a later GET.
On four saturated cores it also evicted values that it still needed, and read 1.5 to 1.8 bytes for each that it sent.

## Changes

| Step | Change | Effect |
|---|---|---|
| 1 | [No listing for deleted or overwritten keys](kb1605-flat-bucket-deletions.md) | Skewed: saved at a p99 of 9.5 to 11.5 s, with 373 to 398 listings |
| 1 | The cache evicts only values that the reader has passed | 1.0 GET for each write instead of 1.4, on saturated cores |
| 1 | Prefetches queue instead of being skipped; a marker's nodes are sent together, with predicted offsets; journal and listed versions share a commit | No clear gain: new keys were saved at a p99 of 6.4 to 9.8 s, and the cold first phase used 40% more CPU |
| 1 | Listings are compressed, and the one after a seeding is not paced | See the million objects |
| 2 | `ObjectClient` sends GET and HEAD with the SDK's signer and Apache's client, without the pipeline | With step 3, about 0.7 ms of CPU for each write when warm |
| 2 | The journal's end and its leader's confirmation share a round trip | Not measured alone |
| 3 | The cache has 64 MiB of direct pages instead of 32 MiB of heap | Not measured alone. Before it, collections paused the agent for 10% of the time, for up to 287 ms |

## After (7efb98bc)

On 32 cores, as before, but in a later benchmark that did not alternate with the old code. In the third run the CPUs waited 904 s for their host, so the load fell short, and the run was ended before its last phase.

| Phase | Closed, p50 and p99, ms | Saved, p50 and p99, ms | GET, HEAD for each write | Read for each sent byte | Agent's CPU for each write, ms |
|---|---|---|---|---|---|
| New keys, cold | 272, 5,645; 448, 1,557; 554, 2,251 | 2,549, 8,231; 2,042, 4,298; 936, 3,637 | 1.0, 0.0 to 0.8 | 1.05 to 1.10 | 1.2 to 1.3 |
| New keys, second phase | 48, 1,380; 30, 541; 420, 1,291 | 125, 3,221; 62, 889; 720, 2,095 | 1.0, 0.0 to 0.4 | 1.05 to 1.07 | 0.68 to 0.73 |
| Skewed | 499, 3,813; 405, 2,975; 702, 7,159 | 1,058, 5,407; 1,300, 5,281; 4,199, 11,377 | 0.93, 0.5 to 0.7 | 1.08 to 1.09 | 0.76 to 0.94 |
| New keys, last phase | 56, 946; 26, 746 | 167, 2,780; 62, 1,232 | 1.0, 0.0 to 0.4 | 1.06 to 1.07 | 0.64 to 0.68 |

So the typical cut of new keys is fast, but **every run misses the target of 278 ms at p99**, and skewed keys miss it at the median. They cause 371 to 401 listings in a phase. MinIO used 8 to 10 cores, and the agent about 3.

Step 3 also ran on 28 cores of a virtual machine that other load tests shared, in three runs with phases of 10 or 12 s. Its host took 54% of the CPU time in one sample, so only the second run's first phases were undisturbed.

| Phase | Closed, p50 and p99, ms | Saved, p99, ms | GET, HEAD for each write | Read for each sent byte | Agent's CPU for each write, ms |
|---|---|---|---|---|---|
| New keys, third phase | 91, 1,076; 15, 111; 129, 3,249 | 2,307; 347; 4,516 | 1.0, 0.0 to 0.5 | 1.07 | 0.64, 0.53, 0.95 |
| Skewed | 5,274, 11,174; 1,144, 3,000; 489, 4,295 | 14,129; 4,636; 7,925 | 0.95, 0.1 to 0.7 | 1.08 to 1.10 | 1.0 to 1.2 |

A restore of the last run equalled production in all 153,152 objects.

## Other limits

One run each, on 4 to 28 cores of that shared machine.

| Case | Result |
|---|---|
| 1,000 scattered deletions in a directory of 100,000, four cores | Saved after 50 s with 1,046 listings before; after 2.1 s with 39 after step 1, of which the periodic listing has most. On 28 cores after step 3, within 91 ms |
| Seeding a million objects of 210 bytes, in directories of 1,000, eight cores, step 2 | First cut after 244 s, with one GET for each object and 2,001 pages of listings. MinIO used 622 CPU seconds, the agent 292. The heap after full collections was 43, 46 and 50 MB |
| The same without directories, four cores | 473 s; 44 to 97 MB |
| Idle, during the periodic listing of either | 0.3 MB/s read. Saved at a p99 of 60 and 71 ms. The listing takes 1.0 to 1.2 cores of MinIO, and 0.3 of the agent |
| 500 uploads a second during that listing | Saved at a p50 of 0.25 s and a p99 of 2.1 s on eight cores, which the load process shared while it started. The four cores could not carry that load, and cuts lagged by up to 32 s |
| 320,000 uploads of 2 KB while the agent is down, eight cores | Saved 133 s after its return, **without a reseed**; heap 52 to 67 MB. The limit of 300,000 (KB1031) counts blobs, which for S3 are objects above 1 MiB, so it takes 300 GB in one delta |

The seeding and the outage read 0.9 and 1.2 GB. Headers, journal entries and listings add about 0.7 KB to each small object, or 1.9 KB in a backlog, so the ratio of 1.2 needs objects of 4 to 10 KB.

## What stands in the way

- **A backlog costs two requests for each object (KB2462).** Once the cache is full, a proposal sends a HEAD to learn the version's size, time and rank, and the record needs a GET later. The cache holds 0.8 s of the peak, so a cold JVM or a stall
  starts that mode, and it takes seconds to end. The outage drained at 2,400 objects a second, and MinIO used 774 CPU seconds, including the uploads, against the agent's 252. Not built: a cache on disk, or a listing in place of the HEADs.
- **The busiest keys are still listed (KB2461)**, in the closure.
- **The agent's serial collector** paused it for 3.5 to 8% of the time, for up to 77 and 217 ms in two profiles.

## Wrong guesses

- That the skipped prefetches kept the agent from the peak. It was the CPU time of each request.
- That an interceptor gets a decompressed reply, and then that it should decompress it. The SDK does that after its interceptors.
- That the SDK sends a key's path as it signs it. It encodes a repeated slash afterwards, which `ObjectRequestTest` found by comparing the two clients.
