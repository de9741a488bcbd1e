# KB2421: a closure that falls behind a busy Kafka source never catches up

**Found by** the [load test on separate machines](real-services-on-hosts.md), with 45 sources. The bug is open at the peak.

**How it showed.** At 2,000 payments a second, which are 150,000 messages or 53 MB/s, the window of 7efb98bc rose to 20 s and kept rising. At 4,000, one closure had 15,434 replies, and took
over 45 s. Status reported the true age, and nothing crashed.

**Cause.** A round scanned at most `MarkerProposer.MAX_SCAN_BYTES` of a source, 4 MiB. The next scan starts only after every source has included those dependencies. In the run at 2,000, a closure
had about 90 rounds of 78 ms, of which the leader waited 68% for Kafka's agent and 28% for the shards. That is about 54 MB/s, the rate of the load. The next closure covers all that arrived meanwhile, so above this rate
each closure is longer than the one before. Kafka's source thread, which also compresses the previous delta, was only 55% busy.

**Partial fix.** The limit is now 32 MiB. One run each, without a restore:

| Payments/s | 4 MiB: window, p50 / p99 / max | 32 MiB |
|---|---|---|
| 2,000 | 13,780 / 19,424 / 19,596 | 263 / 756 / 957 |
| 4,000 | 49,594 / 64,294 / 64,593 | 22,996 / 31,302 / 31,601 |

At 2,000, a closure then has two rounds. At the peak, the backup kept up until the ramp passed 3,600. Once behind, the agent fetched 48 MB/s of the 99 MB/s that arrived, its source thread was
49% busy, and the leader waited for it for 67% of a closure. What that thread waited for was not profiled. So the larger limit makes falling behind less likely, and does not speed up the recovery. Its cost for
shipping during a backlog, and for the heap, was not measured.

**Scanning ahead.** A source with unread writes, but without a dependency to include, used to wait while the others extended their markers, so rounds of scans and of extensions alternated. It now scans in every round
(`ClosureRoundsTest.sourceContinuesItsScanWhileAnotherExtendsItsMarker`). That can remove the leader's wait for the shards, 28% in the run above. It was not measured on real services.

**Not tried.** Compressing on another thread; closing a backlog as several shorter cuts, which would keep the saved cut advancing.

**Test.** `ClosureScenarioTest.closuresKeepUpWithLargeWritesInRoundsOfBoundedSize` fails with rounds of 4 MiB. To repeat the case at the peak, run `repro/hosts/run_host.py --rate 4000` on separate machines.
