# KB2401: the spare of an external source took over in 2 to 4 s

## How it showed

A load test of real services killed each source's agent once. The guarantees promise a takeover within a second, and the loss windows were 1.8, 2.2 and 3.8 s.

## Cause

A spare never called its source. After it had the lock, it loaded the server's client library, connected and inspected the server: 0.5 s for PostgreSQL, 1.1 s for Kafka and 2.0 s for S3.
The first closure then covered that backlog in interpreted code. The start-up cache has none of these classes, because its training runs the stand-ins.

## Options

`peak.toml` at `--scale 0.03` with a ramp of 15 s, on 16 cores of a machine that ran other load tests, whose noise is large. Each cell has the worst window in ms after the kill of the PostgreSQL, the Kafka and the S3 agent.
The first run of each row had an older state of the connectors than the others. [real-services-peak.md](real-services-peak.md) has the runs on a quiet machine.

| Option | Runs |
|---|---|
| None | 1,762 / 2,193 / 3,792 |
| **A: five rounds of a candidate's calls** (ce25e92b) | 979 / 754 / 937; 1,023 / 792 / 1,102; 1,832 / 974 / 1,805; 2,855 / 2,198 / 2,241 |
| B: 16 rounds that read the journal's newest deltas through a second `Source`, also in candidates (59a4e25c) | 882 / 801 / 1,078 |
| A and B, with a full collection after the last round | 763 / 843 / 982; 1,399 / 1,035 / 1,178 |

A's last three runs are of one build; in the last, the standbys and the servers also needed about 20% more CPU time for the same load than in the first.
A does nothing for a candidate. With replicas at 0.01, candidates had 595 / 925 / 485 and 1,160 / 1,090 / 843 without B, and 576 / 504 / 698 with it. A second run with B failed while the rig started a broker.

B encodes the first delta 70 to 260 ms earlier than A in their first runs, but the windows overlap. It reads up to 64 MB from production in each process, needs one more WAL sender, and its garbage caused full collections of 56 to 153 ms after
the takeovers. So A was chosen. B may deserve a comparison on separate hosts; its test in that commit uses invalid records, and fails.

## Cost

A spare inspects its server five times and reads its tail 100 times after its start, and repeats a failed round after 30 s. It then keeps the idle connections that its connector has not released: for PostgreSQL, one to each server, with 20 queries a second.
A takeover during a round waits for that round.

## Test

`SourceWarmUpTest`.

## What remains

In ms after the spare has the lock, in A's first run: it has inspected the server and reached the coordinators at 160 to 210, is elected at 210 to 260, has closed its first cut at 520 to 690, and has encoded it at 560 to 760.
That proposal is the first in its JVM, and a spare cannot rehearse it, because S3's writes to the marker topic. The backlog then needs a third of its own duration on the link.
