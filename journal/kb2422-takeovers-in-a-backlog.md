# KB2422 and KB366: the agents of an overloaded source kept replacing each other

**Found by** the [load test on separate machines](real-services-on-hosts.md), in one run of 7efb98bc, and by runs on saturated links. That load test was not repeated after the fix.

**How it showed.** The load rose to 1,000 uploads a second on each of four buckets, within 30 s of a cold start. Each source had a candidate. The two agents of two buckets then replaced each
other 11 times, "because the standbys have waited" 8 to 109 s for one delta. That delta was still missing 47 s after the load had ended. The agents of the shards did the same 11 times.
No cut was saved, and status reported the true age.

The simulator shows the same with one large delta, with a saturated link, and after a pause of the standbys. That these causes were those of the load test is an inference from its log message.

| Cause | Fix |
|---|---|
| A candidate saw only complete deltas. A writer that shipped a large one at the link's rate looked stalled, and its successor started that delta again with twice the timeout, from 380 ms | `ProgressMonitor` keeps the greatest lag for which the writer was not at fault: at its term's start, or during an excused delay. The writer gets 16 times that, up to 5 minutes, while the standbys report a new frame every 10 s |
| The writers of the other sources yield the link to the oldest epoch (rule 8), and were replaced for it | Their lag does not count while another source is behind by more than the priority's lead. Two sources at the same epoch excuse nothing, so the writers on one slow host are still replaced |
| A candidate did not notice a queue on the shared link | It measures its own round trip. A queue above 75 ms excuses the lag, as slow standbys do |
| After a pause, or with jitter on a full link, the standbys vote for the first agent that they hear. The candidate started a term before the writer's next claim arrived | If it has met the delay itself, or the source has such a backlog, and a witness still hears the writer, it waits until it has held the votes for 1 s |

Takeovers in the simulator, with candidates for all three sources:

| Case | Before, seeds 1 to 3 | After |
|---|---|---|
| 2.1 MB/s of writes on a link of 1 MB/s, for 12 s | 10, 10, 11 | 1, 3, 2 |
| A burst of about 13 MB in one source, on a link of 2 MB/s, for 15 s | 10, 11, 10 | 0, 1, 0 |
| The standbys are paused for 1, 2 and 3 s | 4, 0, 2 | 0, 0, 0 |

On the saturated link, the saved cut advanced by 11 to 14 epochs before, and by 29 to 37 now. With the burst, it advanced by 2 to 11 epochs before, and by 55 to 151 now.

**What failed.** A limit of 2 s without a frame: large frames are striped over twelve connections, so the first can take longer. Deriving the backlog from the present least lag: that falls with each complete delta.
A first version of the candidate's queue had no base round trip, which only a sender measured, and so excused every delay; `losesAtMost500MsWithTheHostOfAWriter` caught it. On a link with a queue for each connection, the candidate's round trip hardly rises.

**Tests.** `BacklogTakeoverScenarioTest`. Its first three tests fail without the fix; the fourth checks that a writer which is cut off during a backlog is still replaced.

**Cost.** A writer whose own link becomes slow during a backlog is replaced after at least 6 s instead of 0.4 s, and one that is cut off from only the standbys a second later. A candidate pings each standby ten times a second.
If the route to the standbys becomes 75 ms longer, that counts as a queue for up to 4 minutes.

**What remains.** The first sign of a full link looks like a slow host, and can cause one takeover for each source. No rule for saturated CPUs (KB366) has changed: with random pauses of all agents, of up to 100, 300 and 800 ms, six simulated runs of 12 s had 0 to 3 takeovers.
