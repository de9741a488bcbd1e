# Reports that precede a recovery

## The problem

Rule 10 announces a watermark once two nodes have persisted it. A reader keeps its first report for up to 4 s while it waits for the second.

1. Standby A reports watermark w, which no peer has yet.
2. A loses w, restarts, and recovers from both peers.
3. Peer B persists w, and answers the same read.

The reader announced w with one copy, so a read of A and C could go back. This was [first reasoned](test-changes.md#a-report-delivered-after-damage-to-its-watermark).
`StaleReportScenarioTest` reproduces it with an empty disk: the confirmed watermark was on 1 disk. No seed is known to reach it, so it has no mutant.

## The options

None was measured, and only the last was built.

| Option | Verdict |
|---|---|
| Always ask A again after B's reply | A round trip for every read. Without incarnations, it also misses two losses in turn |
| Ask again only after a round longer than T, and let a recovering node ignore peer states for T | Ignoring them is not enough: a state can be created early and delivered late. An old disk is also unknown until the first state. So every start would have to delay its connections by T, and a distant reader would always ask again |
| Crash vectors: each report has the incarnations that its sender knows | Needs no clock. But B must persist A's incarnation before it sends its state, and incarnations need an order that survives an empty disk |
| **Each report has the age of its sender's connection to each peer** | One field, no stored state, and no delay of a start |

## The choice

A restarted A receives B's state only on a connection that B opens after A's start. A report gives the time since B last opened that connection,
or since B's start. If that exceeds the time since the reader sent its query, then B connects to any later process of A only after its report,
and so sends it w. Otherwise the reader repeats the query with the rest of its wait. Either round of a read is checked, for every pair of its reports.

Only a read that overlaps a reconnection between its standbys takes another round trip. After five such attempts, the reading is unconfirmed; no test covers that.

The comparison uses two durations and the drift margin. A standby's paused clock causes at most a repetition. A reader whose monotonic clock omits
a pause of its own host, during the very read in which a standby loses its disk, can still count the old report. A standby of an earlier build sends no ages.
