# Status, dashboard and metrics

## Problem

An operator needs the age over time, the blocking source and alerts, with the primary region gone. Start-up on few
cores was already a weak point, and `ReportService.createReport` showed in the standby's profile, because `bench` asks
for the status every 10 ms.

## Decisions

The alternatives were rejected by reasoning, and not built.

| Question | Choice | Rejected |
|---|---|---|
| Who records the age? | Each catalog node, at each batch. The age is linear between cuts, so each second's peak is exact without a timer. A reader takes the node with the most fresh seconds | The browser has no history when the operator opens it. A polling thread misses peaks. A minimum over nodes for each second can erase a spike, because their seconds are not aligned |
| Who reads the cluster's status? | A standby connects on the first request, or when its own watermark is over 1 s old. Only group 1 exports cluster metrics | Constant polling by every standby needs 900 connections at 30 standbys |
| Metric life cycle | A new Micrometer registry for each scrape | Lasting gauges need removal of vanished series, and can repeat an old age |
| HTTP server | The JDK's, on its own threads | On the node's event loop, a stuck loop could not report itself |
| Default ports | By role and table index from 9400 | An offset from the node's port can hit another node's port |
| An unproven age | `+Inf` | An absent series silently ends every rule of the form `age > 1` |

A source's lag counts back from the leader's open epoch. Counting forward from the saved cut would add the
difference between the nominal and the real epoch interval, and turn every working source red during a long outage of one.

## Brief reports

`ReadReport.detailed = false` omits the sources, the coordinators and the missing cuts. A status reads the watermark
that way, and the detailed reports at most ten times a second.

Process CPU in microseconds per call, in three alternating rounds of 2,500 calls after one for warming up. The cluster
had two groups, and only one source in the measured standby's group. The machine was overloaded, the JVMs used the
first compiler tier, and the standby's figure includes its other work.

| Call | Client | Standby |
|---|---|---|
| Detailed read of the watermark, as every call was before | 536, 524, 440 | 564, 504, 400 |
| Brief read | 436, 500, 424 | 388, 444, 392 |
| Whole status | 656, 648, 532 | 536, 488, 360 |

With one source the gain is 2 to 31% on the standby, close to the noise. The omitted part grows with the sources of a
group, which was not measured.

## Cost

[earlier-figures.md](earlier-figures.md#monitoring) has the figures. Starting the server takes 25 to 35 ms of CPU. A catalog
node among 30 standbys used 0.027 cores when scraped every 3 s and 0.021 at 15 s, so most of that is the upkeep of 30
idle connections, not the scrapes.

## Wrong guesses

- A delay of 2 s from the start of the process did not keep the server out of start-up: on an overloaded machine it
  listened 4 s before a coordinator logged its first state. The delay now counts from the start of the node.
- The first `status --json` printed 288 ms when the outside check proved at least 413 ms. The first use of the JSON
  mapper lay between measuring and printing. The command now formats one status, discards it, and reads again.
- A new client on an overloaded machine said "no standby of group 1 is working" beside a watermark from that group. It
  had stopped waiting 500 ms after the first answer. It now collects the reports after the watermark, and its first
  poll waits longer.
- A fixed width for each source fitted 70 synthetic sources on one screen. A real cluster with 14 sources of 80 streams
  needed 1,200 pixels and left most of the width empty. The browser test now has both shapes.
- A stale state stayed on the page with a frozen age while the standbys were paused. The age now grows.
- The link showed 102% use, because agents count bytes when they send them and report every 100 ms. The display stops at 100%.
