# The targets for real services, and what stands in the way

One row for each target. The linked files have the methods, the earlier values, and every option that was tried. Most values are from single runs on shared virtual machines.
They were measured on 7efb98bc or shortly before, unless a row says otherwise. 8636c883 cannot run `bench --services real`, so the comparisons are with f9a7ff99.

| Measure | Target | Measured | Obstacle |
|---|---|---|---|
| p99 window, [40 shards on 34 machines](real-services-on-hosts.md) | 278 ms at the peak | **Missed.** 371, 375 and 659 ms at a quarter; 756 at half, with rounds of 32 MiB; no steady state at the peak | Every round waits for all 45 sources (KB2421). The machines lost up to 6 of 8 cores to the hypervisor. The remaining wait was not profiled |
| p99 window, [one machine](real-services-peak.md), a tenth of the peak | 278 ms | **Missed once:** 233, 222 and 444 ms. No gain over f9a7ff99 is shown | Closures do not overlap, so a slow one delays the next |
| Worst window through a loss | 600 ms | Leader or standby killed: 255 to 467 ms. **Agent: 669 to 1,377 ms,** except for one kill | A successor's first closure runs in [cold code](cold-takeover.md) (KB2401) |
| Bytes read for each byte | 1.2 | [Kafka](kafka-read-path.md) 1.01, [PostgreSQL](postgres-backlog.md) 1.00 to 1.03, [S3](s3-at-the-peak.md) 1.02 to 1.10 | Objects below 4 to 10 KB exceed it |
| Idle reads | 1 MB/s | PostgreSQL 0.007, S3 0.3, Kafka 0.26. **3.0 with 4,096 partitions** | Each closure reads every partition's metadata and end |
| [A 10 GB burst](large-objects-and-backlogs.md) | 1.1 times the bound | **1.12 and 1.31,** from over 3. Not restored at that size | An object ships only after its whole download. The first 5 s were slow, for an unconfirmed reason |
| [Drain after five minutes](large-objects-and-backlogs.md) | 90% of the link | About 89% of 400 Mbit/s, and **50% of 1,400.** No reseed | One thread reads and compresses each source's backlog (KB2482) |
| [Added write latency](wrapper-speed.md), p99 | 1 ms; 5 ms while draining | **0.4 to 2.4 ms** at a tenth of the peak in one process, and 4 to 16 ms at the peak. Draining was run only with idle cores | A second JDBC round trip, and tokens of over 2 KB (KB1049, KB2505) |
| A million objects | Cuts continue, flat heap | They continue, with 43 to 97 MB. The first cut came after 244 to 473 s | |
| 4,096 partitions, 1,000 groups, 8 MiB records | The same | They continue, with 70 to 105 MB and an age of 0.7 to 2.3 s. **They stop if every group consumes every partition** | A marker holds about 150,000 group offsets (KB1029) |

**One agent does not carry its service's peak either.** Kafka's is limited to about 110 MB/s, because one thread fetches, decodes and ships. It keeps up with 300,000 messages a second with short tokens
since [a regression was fixed](kafka-read-path.md#the-possible-regression); the peak with long tokens was not run again. At 4,000 uploads a second, S3's p99 was 0.9 to 3.2 s for new keys, and 5.3 to 11.4 s
for skewed ones (KB2461, KB2462).

The stand-ins were not measured again. Their obstacle at the peak remains [the shared disk](slow-disk.md).
