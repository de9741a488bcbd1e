# Breaks that a promotion precedes

2027-01-08. Follows [one-writer.md](one-writer.md).

## Problem

A break flags cuts once the coordinators have committed it. The standbys hear of it earlier, and did nothing with that. `UnreportedBreakScenarioTest`
was written first, and showed four wrong answers:

| Schedule | Result |
|---|---|
| An image takes writes and stops while the source's agent is down. The agent returns | It shipped its backlog at once, and cuts were saved before its `ReportCopy` was committed |
| The same with the coordinators down, and then a promotion | The final cut was unflagged for good |
| The same, but all witnesses restart before the agent returns | They had the image's tail only in memory, so no cut was ever flagged |
| A promotion within 2 s of an old disk's return | Unflagged, although three standbys had heard its agent |

## Options

Only those in bold were built.

| Option | Verdict |
|---|---|
| The writer ships nothing until its report is committed | Closes only the first row. Cuts that depend on the image can be saved before anybody hears it |
| Standbys save no cut until the writer has compared every new claim | An image in a crash loop would stop the backup (rule 18) |
| **Standbys save no cut while the writer has a first report to make** | Costs one commit, only after real writes of a copy. It also protects `restore` and `follow` |
| The promotion writes the break into the topology | Only coordinators number topologies, and a third standby may have a newer one |
| **Witnesses store the claims, and the promotion commits them with the catalog's policy** | Every reader derives its flags from the topology and that policy, so holds, `wait` and `acknowledge` needed no change |
| **Standbys pass a break that is still uncommitted after 3 s to readers** | Covers `restore` after the loss of the primary region. It travels with the reports of [lost cuts](lost-cuts.md), and ends when the writer returns |

A claim has an unreported break if the writer has a report to make, or if another process finds that its log lacks acknowledged records. The witness drops
it when the writer has compared that tail, has nothing left to report, *and* the witness has the writer's topology. Without the last condition,
a standby that is cut off from the coordinators would forget a break that it never received.

A process that lacks records may be a rolled-back host, an idle image, or an image that has taken writes for hours. Only a writer can tell, so without one
the flag starts at the process's oldest marker. An idle image that boots while its source is lost therefore flags the promotion needlessly.

The [outside check](outside-check.md) found that this also applied to a copy whose break was committed, for as long as it took writes: its tail was always ahead of the
comparison, so every retained cut was flagged, and a promotion made that permanent. Such a claim now flags from the committed break of its location, as the writer's renewal would.
Restarting the 3 s timer at each comparison was not built, because it leaves the promotion's flag wrong.

## What remains

- A copy that no standby has heard before the fence flags the final cut [when its agent arrives](kb13-evidence-after-promotion.md).
- Readers [wait for a recent claim](kb16-recent-claim-passes.md) to be resolved.
- The seeded runs start such an agent at their end, and require the flag unless the final cut has expired.
