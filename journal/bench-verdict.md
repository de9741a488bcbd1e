# Checks of `bench` that could not fail

Each check and failure condition was read with the question of which broken system would pass it.

| Hole | Now | Test |
|---|---|---|
| Achieved load was never compared with offered load | [Completion](#completion) | `WriteCompletionTest`, `BenchVerdictTest` |
| A starved generator offers fewer writes, and completes them all | Ending over 1 s behind the schedule is an error | `WriteCompletionTest` |
| Any SIGKILL of an agent, also the kernel's, was taken for its spare's | An error, unless a fault was on that agent within 5 s | `BenchVerdictTest` |
| A crash on a really full disk was excused by the next kill, such as `region_loss` | Only `fill_disk` excuses it, for its own targets | None |
| The errors of the `--compare-no-backup` baseline were dropped | They fail the run | None |
| The comparative stall check did not say that it had compared nothing | `stall_compared_writes`, and `skipped` | `BenchVerdictTest` |
| One write that was never answered, as after a client's kill, ended that comparison for the run | It extends its fault by 10 s | `WriteStallCheckTest` |
| A partition between a standby and the clients counted as a fault of a service. One in `BenchTest` excluded the last 14 s of 26 | It needs a stand-in on the other side | `BenchTest` |
| A permanent outage took the writes of all later ones, and a stall needs a majority | The latest outage takes them | `WriteStallCheckTest` |
| A resumed consumer's messages were only counted | Their offsets are compared | `RestoredCutReaderTest` |
| A fault ignored the keys of other faults; a freshness window without a limit passed | `skipped` | `SkippedItemsTest` |
| No test made a restore fail, differ or accept an unsaved cut, or missed a requirement with `--strict` | A wrapper of the launcher does | `BenchVerdictTest` |

Two results were wrong in the other direction. `seeding_s` took the last time at which status showed seeding, which was never if the sources still
had their whole logs, or a later reseed. It is now the time to the first cut. And the wipe of a busy queue failed the run, because 300 writes in flight were
refused with an unknown outcome before their retries succeeded; a duplicate would still be a violation.

With `--strict`, `overlapping-faults.toml` then passed two of four runs at load averages of 40 to 65. The others counted 52 and 119 writes in the comparative
stall check. The 119 were one queue partition's, while a standby was cut off just after the sources' power loss: [the known surge](write-stall.md). The check was left as it is.

The main test of `BenchTest` now really compares writes after its service's kill. In two of seven runs on a shared machine it counted 382 and 58, at load averages
of 100 and 160. It has not run on an idle machine.

An exit on the error of `fill_disk` still counts as scheduled: the runner restarts that node when the fault ends.

## Completion

The format says "under 99% of the offered writes that no fault targets", and not which writes a fault targets.

| Option | Verdict |
|---|---|
| Compare the two rates | Not built: a run that ends during a service's outage fails, and a short one fails on the writes in flight |
| The writes to the faulted streams, and their successors | Not built: the generator's memory limits are shared, so a dead service eventually holds every chain |
| Those due until the history shows the backlog as answered | Written, then dropped: a service that never answers excuses the rest of the run, and it needs each load host's history |
| **Those due from 1 s before a fault of a service or client until 10 s after its undo** | Chosen. Counts for each 100 ms suffice, and they add up across hosts |

The price is coverage: 43% of the writes of `overlapping-faults.toml` are compared, and 19% of `machine-faults.toml`. The report has both counts.
Writes may complete in the 10 s after the load, because cold JVMs on two cores need seconds. That would hide a backlog of up to 10 s,
so `overdue_write_percent` is a requirement. A consumer that falls behind offers fewer writes, which nothing detects.

## The bandwidth bound

The old figure was the window of one sender, which gets each epoch's bytes when the epoch opens. An upload exists before its commit, and the agent ships it early.

A cut cannot be saved before all bytes up to it have crossed the link, its last write was issued, and half a round trip has passed. No byte exists
before the first write of its cut was issued. For each cut, the earliest end is that of a work-conserving schedule of only the cuts up to it. Until then the
window counts from the cut's first acknowledgement. In 300 random cases of `BandwidthBoundTest`, no random order beats the bound, and oldest-first reaches it exactly.

Three uploads of 20 MB that take 8 s each, on 40 Mbit/s; one run each:

| Build | Bound | Measured window |
|---|---|---|
| 1.0.0 | 12.0 s | 6.3 s |
| New bound | 4.1 s | 6.1 s, which misses the requirement of 4.7 s |

Without paced uploads little changes: `burst.toml` at `--scale 0.05` had a bound of 28.0 s in 1.0.0 and 27.9 s now, for windows of 29.5 and 29.1 s.

By hand, for the uploads: 60 MB need 12 s of the link from the start of the uploads, which commit after 8 s, so 4 s is right.

The bound is loose where one long upload shares a cut with many later bytes, because the history has no size for each write. It assumes
that a write without an acknowledgement started no earlier than the others of its cut, and takes the product's compression as given.
