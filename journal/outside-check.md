# Checking the promises from outside, without a shared clock

## The latest check

2027-01-08, on 623c12cc, after the [fault fixes](fault-tests.md) and the new formats, by a reader who had written none of them.
**No run lost a confirmed write or restored an unflagged cut that was not closed. One wrong flag was found and fixed, and P5 failed for one write.**

| Promise, listed afresh | Fault | Judged by |
|---|---|---|
| P1 to P4 | Kills and pauses of each role; a standby with an empty, an old and a flipped disk; a reseed; a regional loss | The verdict |
| P5 | Faults of the backup alone | The verdict |
| A wait confirms only what is saved, also for scopes, reads and imports (rule 19) | All, with three rollbacks and a clone | The new `confirmed_write_not_restored` |
| After lost writes, each cut is closed or flagged | A rollback with and without the agent's knowledge; an empty disk; a clone | The new `source_break` phase, on restored cuts only |
| No cut is saved with a damaged object (rule 17) | A blob flipped before it was shipped, and put back | Status named it, and the later cuts restored with the right content |
| A second agent or a clone is refused, and cuts go on (rule 18) | Both | Status, and the verdict |
| An empty disk serves nothing (rule 19) | A wiped database | 57 writes got no reply before the reseed. One transfer that the old process had decided completed |
| A cut keeps its digest through compaction and an upgrade | 29 restores, 8 of them while status showed a compaction; a hold made by 1.0.0 | Digests |
| A promotion has every confirmed write | The end of every run | Its dump equalled the restore of the final cut |

| Run | Acknowledged writes | Confirmed waits | Cuts | Restores | Verdict |
|---|---|---|---|---|---|
| Each role, standby disks, damage, reseed, compaction | 56,226 | 12,087 | 2,132 | 12 | P1 to P5 held |
| Upgrade from 1.0.0, with its clients | 31,248 | 3,512 | 1,212 | 7 | No violation. P4 is `incomplete`, because no phase had `--blocked` |
| A clone of the object store takes writes | 28,458 | 4,948 | 722 | 7 | Held |
| The object store is rolled back while its agent is down | 19,797 | 3,353 | 585 | 5 | Held |
| The database and its agent are rolled back | 21,492 | 3,385 | 522 | 9 | Held |
| The database is wiped | 18,413 | 3,152 | 486 | 9 | Held |
| Eight virtual machines, with real power loss and partitions | 91,331 | 19,785 | 2,686 | 6 | P1 to P4 held. **P5 broken** by 1 of 36,898 writes |

A repeat of the first run on 650462bf, after later fixes in the agent and the standby, also held P1 to P5, with 41,934 writes and 8,964 waits.
The first six ran on one busy machine with an emulated 80 ms, and required a fresh cut only in their baseline. Background load was 2,000 writes a second in the first two, and 6,000
on the virtual machines. There, a standby's power loss, partition and wipe gave windows of at most 307 ms. The scripts that injected the faults are not in the repository.

### Findings

- **A clone that kept writing flagged every retained cut,** including the held last closed one, and a promotion made that permanent. No check found this,
  because a flag excuses a cut: `first_flagged_epoch` was 1 in a status line. It is [fixed](unreported-breaks.md), with a scenario test.
- **The upgrade steps omitted the applications.** With the clients of 1.0.0, no wait was confirmed from the backup's restart on. The changelog said so, but `install.md` did not.
- **One queue write took 485 ms,** against a limit of 286, about 2 s after all three standbys had rebooted. One object write of the same recorder took 300 ms. The other 15
  queue writes of that interval took under 100 ms, so the server had not stalled. A TCP retransmission during the catch-up would explain it, and a single standby's return
  coincided with a write of 252 ms. No packets were captured, so this is unproven. The run was not repeated.
- **One earlier run reported `restore_failed` by its own mistake:** it restored from the two standbys that it had paused. The plan now lets that restore end first.
- **The checker could not have seen a wrong wait after a rollback.** It stopped waiting after 5 s, before cuts resumed, and its markers cannot tell a lost write from the one
  that reuses its position. With both changed, the mutant `rule-19-wait-compares-only-epochs` gave 208 violations. That build also had `rule-02-ignore-token`, which none of its four restores showed.

Not covered: a snapshot with memory, damage on all standbys, `restore --time`, a planned switchover, failback, `acknowledge`, several groups, full disks, a spare's takeover, and the peak.

## Problem

`bench` judges a run on one machine's monotonic clock. On separate machines there is no shared clock, the wall clocks are
stepped on purpose, and the check must not trust the product's timestamps or code. It needs two facts: which writes a cut
contains, and when a write was acknowledged relative to a line of `status`.

## Options

| Question | Option | Result |
|---|---|---|
| Time | Wall clocks | Not built: the faults include steps of an hour |
| | An offset from half the round trip | Not built: a one-way delay would create false violations |
| | Bounds from each query's send and receive time | Chosen. The interval is one round trip wide (median 1.2 ms on loopback), and only its safe end can raise a violation |
| Time of a status line | Its arrival | Not built: a delayed observer would blame the product |
| | The last empty poll of the pipe before the previous line | Chosen. At one line a second it proves only errors above 1 s, so `status` gained `--interval` |
| Content of a cut | The epoch in each reply's token | Not built: it is the product's own timestamp |
| | Restore and dump | 10 to 17 s for 0.2 to 1.5 million lines on a busy machine, so only for a few cuts |
| | Markers from `cuts show` | 3.7 CPU seconds a cut on a busy machine, or 2.8 with an ahead-of-time cache. Chosen for a sample, and compared with the content of every restored cut |

## Does it find real bugs?

Five of the simulation's mutants were applied without reading them. Each ran for about a minute on a local cluster with two
recorders, while the agents were paused in turn for 250 ms, two standbys were killed, and the region was lost. `status` printed
once a second.

| Mutant | Violations |
|---|---|
| `rule-02-ignore-token` | 13 of `markers_not_closed` |
| `rule-04-reply-with-record-epoch` | 1 of `markers_not_closed` |
| `rule-05-marker-at-committed-position` | 25 of `markers_not_closed` |
| `rule-15-age-from-later-time` | 3 each of `age_understated` and `age_outdated` |
| `rule-10-save-on-one-node` | None |
| No mutant, with more faults | None, in 122,849 operations, 240 cuts and 8 restores |

None of the restored cuts showed the three closure bugs. Only a few cuts are wrong, so checking many cuts by their markers
matters more than restoring more of them. The rule 10 mutant announced no cut while two standbys were down, so the record held
nothing wrong. A [later schedule](kb80-source-break-excuses.md#the-mutant-on-real-processes) exposes it.

## Wrong guesses

- **Showing the newest cut first** seemed the way to keep the bounds tight. On an overloaded machine it reached 126 of 2,929 cuts,
  in clusters, and missed the cut at which a 12 s outage stalled: that phase's loss window was bounded only by 0 and 16 s. Stalled
  cuts now go first, and the others in the order of their trailing zero bits.
- **A sound bound was taken for a useful one.** That run counted all 13,061 status lines as checked. Lines with loose bounds are
  now `undecided`, and too many of them make the promise `incomplete`.

## On separate machines

Commit 27efc14 ran once on 16 virtual machines with 72 cores, in two sites with a round trip of 80 ms: three coordinators, five
source hosts with 112 streams, three recorders, a load generator, three standbys and the observer. Background load was about 25,000
writes a second, 6% of the peak, because a standby had only 8 GiB. Before the region's loss it rose to 200,000. Power loss dropped
unsynced writes, and partitions dropped packets. The machines' processors can differ in speed by a factor of two.

**All five promises held,** over 373,998 recorded operations, 28,417 status lines and the markers of 1,297 of 5,239 cuts. No process
exited unless a fault caused it, and none logged an error.

| Promise | Cases | Violations |
|---|---|---|
| P1 | 1,196,478 | 0 |
| P2 | 3,958,490 | 0 |
| P3 | 54,018 | 0 |
| P4 | 82,916 | 0; 334 of 28,083 ages were undecided |
| P5 | 156,333 | 0 |

Times are in milliseconds. The loss window's bounds are wide where the cut's own markers were not sampled.

| Fault | Worst loss window | Highest reported age | Write latency, p99 |
|---|---|---|---|
| None | 151 to 518 | 246 | 20 |
| Every wall clock steps by an hour | 131 to 523 | 240 | 23 |
| Each coordinator loses power, in turn | 130 to 725 | 407 | 23 |
| Each coordinator is cut off, two of them one way | 341 to 505 | 563 | 26 |
| A standby is wiped | 226 to 525 | 324 | 20 |
| A standby loses power, is cut off, or is paused | 141 to 597 | 309 | 28 |
| One agent is killed, and another hangs | 780 to 864 | 929 | 25 |
| A source is cut off from the backup for 8 s | 8,628 to 8,711 | 8,743 | 24 |
| The link is down for 10.8 s | 11,554 to 11,637 | 11,672 | 24 |
| Two standbys are cut off for 7.7 s, then all three lose power | 8,055 to 8,283 | 8,175 | 18 |
| One service is paused, and another killed | 120 to 496 | 261 | Not compared |
| Three source hosts lose power, in turn | 7,972 to 8,055 | 8,634 | Not compared |
| All sources and coordinators lose power | 9,391 to 9,474 | 10,877 | Not compared |

Three cuts were each restored from two pairs of standbys, with identical dumps. Then two standbys' disks were slowed, all standbys and
the primary region lost power, and only the slow two returned. They restored the newest cut ever announced (10.2 million dump lines)
and two earlier ones, and refused the next. By hand, `promote` then gave that newest cut with the same dump, and `verify` found both intact.

The run does not show:

- Freshness or latency under faults at the peak. The hung agent leaves little margin even at this load.
- That no single write waited between 5 and 250 ms. The median latency stayed between 5.6 and 7.5 ms, against 7.5 ms before the faults.
- Expiry, compaction, holds, seeding, a source's lost disk, damaged data, `follow` or `restore --time`.

That last omission matters. Seeds 1 to 24,000 of the simulation ran meanwhile on d3d2d89, which has the same backup code, and 18 failed.
Eight of them broke P1 or rule 14 after two standbys had lost their disks in quick succession.
On ddd6a18, which addresses that, 22,997 seeds passed and 3 failed, none on P1 to P3: 8712 and 18702 stalled with all standbys full,
and 3123 failed the check of a reseed's cause. Seeds 13,001 to 14,000 did not finish, on a machine that got little CPU time.

## Review of two changed tests

- **b01e691, the authorization test ignores beacons: as strict.** Neither ignored message type answers any of the test's requests. A forbidden
  request must still end in a closed connection, and an operator's must still be answered.
- **`write_stall`: stricter in two changes, weaker in one.** The 250 ms limit on saturated CPUs (52c3728) replaced a skipped check, and the direct
  measurement is new. But a6227cc, after two failed runs, let unrelated processes' load select that limit too. The direct measurement does not
  make up for it, since it times only the control block: a wait of 5 to 250 ms elsewhere, such as behind the agent's fsync, now passes on a
  busy machine. A run is evidence for P5 only if its `skipped` list lacks `write_stall check of waits below 250 ms`.

## The repeat

On 455cdd4 the same plans again broke no promise, in one run with nine restores. The worst single fault gave a window of 776 to
858 ms. Two fixes in the standby came later: keeping the frames of a delta whose entry is lost, and the deletion of a base that had
become complete.

## Two groups and moves

On 245b741 the plans also added a second group, moved two sources to it, moved one each way while a node of each group lost power, cut off two
nodes of group 2, and cut the groups off from each other. The last restores used two nodes of each group. The check now has the markers of every cut.

P1 to P4 held, over 4,960 cuts, 327,806 acknowledged writes and ten restores. The worst single fault gave a window of 650 to 733 ms.

- **P5 was reported as broken:** in three consecutive phases the database's median or tail latency exceeded the baseline's by over 5 ms. One database machine's
  median drifted from 8 to 19 ms and back over 100 s, across unrelated faults, while the other four servers stayed flat. That points to the machine, but does not prove it.
- A running `status --watch` reported `degraded` from the moment the group was added. I restarted the two watchers during the run; the bug is fixed.

## The repeat on 4036a9e

The same plans ran once on the final code, on new machines and without intervention. **P1 to P5 held**, with no undecided case.

| Promise | P1 | P2 | P3 | P4 | P5 |
|---|---|---|---|---|---|
| Cases | 1,620,737 | 4,541,834 | 91,307 | 137,086 | 191,961 |

| Fault | Bounds on the worst window, ms |
|---|---|
| A group is added and two sources move, in 5.1 s | 396 to 478 |
| Two sources move, while a node of each group loses power | 315 to 398 |
| A coordinator loses power or is cut off | 370 to 452 |
| A standby is wiped, loses power, is cut off or is paused | 236 to 317 |
| One agent is killed, and another hangs | 693 to 775 |
| One service is paused, and another killed | 429 to 512 |

Cuts from before, during and after the moves restored, also from two nodes of each group after the region and all standbys had lost power. `promote` then
gave the same dump as the restore of the newest cut. The limits of the first run still apply, and P5's statistical checks did fail in
[some runs at the peak and above](scale-out.md#not-explained).

## The release

The recorders now also wait for each payment's token. The background load was again 5 to 6% of the peak, and half of it at the end of runs 1 and 3.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit | d084bfe | d084bfe | 5ce24c9, after [two fixes](simulation.md#the-releases-range) that do not concern latency |
| Faults | The same plans | Power loss, with a retention of 20 s | The same plans |
| P1 to P4 | Held | Held | Held |
| P5 | **Broken:** 2 of 63 tail comparisons | Held, in only two phases | Held |
| Cuts | 4,818 | 2,450 | 6,408 |
| Acknowledged writes | 314,755 | 175,827 | 328,960 |
| Confirmed waits, all within the restored final cut | 18,681 | 10,873 | 19,564 |
| Restores with checked content | 10 | 15 | 10 |
| Source restarts after a power loss in a reused segment | 7 of 8 | 22 of 23 | 7 of 8 |
| Worst window of a single fault, a hung agent | 729 to 811 ms | | 735 to 818 ms |

A segment counted as reused if its inode and birth time had been seen under another name. In every run, `promote` gave the same dump as the restore of the final cut, and
`verify` found the surviving standbys intact. Run 2 had overwritten keys and segments of 5 to 20 MB. Scripts outside the verdict showed:

- A held cut kept its digest in nine restores, also below the floor and after the region's loss.
- Eleven restores that started when status showed a compaction had the digests of other restores of their cuts. One standby, and later all three, lost power at such a time.
- A `follow` copy ran through all faults, and was promoted in 1.8 s.
- `stranded` called all five sources complete. Its 61,576 lines had all 2,075 recorded writes that the final cut lacked, and no position within that cut.
- Three restores of one cut were refused as expired, after its retention.

No run covered `restore --time`, a planned switchover, failback, drills, reseeding, an old source disk, damaged data, full disks, or faults at the peak.

### The P5 finding

In run 1, 8.6% and 7.7% of the object writes took over 17.3 ms in two consecutive phases, against a limit of 5%: while coordinators were cut off, and while a standby lost power.
No median failed, and no write stalled. That server's p95 rose from 9 to 27 ms and fell again over 40 s, without following the single partitions. The check was not changed.

Run 3 added a probe on each source: ten 4 KiB `fdatasync` calls a second, and the CPU time that the hypervisor withheld (steal). A control then ran the same load and comparisons
on the same machines for five minutes, with no backup process and no fault. The figures are for intervals of 6 s.

| | Run 3 | Without backup |
|---|---|---|
| Widest range of one server's p95 | 7 to 18 ms | 5 to 23 ms |
| Its correlation with steal | 0.84 | 0.88 |
| Its correlation with the probe's `fdatasync` | 0.79 | 0.91 |
| The correlation with steal on the other four servers | 0.43 to 0.92 | 0.60 to 0.88 |

So these machines drift as much without any backup, and the drift follows steal. That is the probable cause, but not a proven one: run 1 had no probe, the object server
stayed within 8 to 12 ms afterwards, and the control passed the check, with its slow period overlapping its baseline. Dedicated machines would settle it.

### Thirty minutes with a disk limit

`bounded-disk.toml` passed on d084bfe, on one 8-core virtual machine, with ten restores and no violation. It skipped the comparison across pairs of standbys. The p99 window was 158 ms during
1,088 s of compaction and 152 ms outside it; the maximum was 529 ms.

| Maximum in MB, in the five minutes up to minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Standby disk, of 1,500 | 706 | 733 | 718 | 743 | 721 | 725 |
| Standby memory | 803 | 883 | 881 | 882 | 886 | 886 |
| Agent memory | 258 | 257 | 254 | 251 | 252 | 252 |
| Stand-in disk | 695 | 861 | 864 | 910 | 886 | 878 |
| Stand-in memory | 393 | 419 | 434 | 456 | 472 | 489 |

The stand-in's memory met its limit, but was still growing by 3.5 MB a minute. In a further run, six stand-ins took twice as many
bytes in five minutes, while `jcmd PID System.trim_native_heap` ran every 40 s. One trim freed up to 110 MB, so the C library keeps much freed memory. After the trims, memory still
rose from 358 to 376 MB to 389 to 427 MB, with a constant heap. That is less than RocksDB's block cache of 64 MB, but it does not show a plateau.
