# What the checks cover, in full

[Testing](../docs/design/testing.md) says how to run the simulation and the outside check. These are their complete lists of faults, checks and exclusions.

## Simulation

The production coordinators, agents, standbys, catalog, operator clients and stand-in commit log run in one thread on a
simulated clock, network and disk. A seed determines the whole run, so any failure can be replayed on the same commit.

```sh
scripts/simulate                                    # 100 seeds, as in scripts/test
scripts/simulate -Dsimulation.seedCount=100000      # about 2 s of CPU for each seed
scripts/simulate --scale                            # 10,000 streams on 1,000 hosts
```

| Property | Default | Meaning |
|---|---|---|
| `simulation.firstSeed` | 1 | The start of the range |
| `simulation.seedCount` | 100 | The length of the range |
| `simulation.threadCount` | All cores | Seeds that run at the same time |
| `simulation.maxFailureCount` | 1 | Failed seeds after which the run stops |
| `simulation.faults` | A random subset for each seed | Comma-separated constants of `FaultType` |
| `simulation.verbose` | false | Shows the nodes' logs |

The run prints a `FAILED` line for each failed seed, then the totals. After a failure it lists the faults of the lowest failed
seed, and exits with code 1. Replay one with `-Dsimulation.firstSeed=N -Dsimulation.seedCount=1 -Dsimulation.verbose=true`.

At b58907d0, 9,997 of seeds 130,000,001 to 130,010,000 pass. One failure was a bug and two were errors of the checker;
[all three are fixed](simulation.md#the-range-of-rules-21-and-22). The range has not been repeated since.

The script leaves its jars in `testing/system-tests/target/simulation`. Another machine needs only a JDK, `scripts/` and those:

```sh
SIMULATION_CLASSPATH='/path/to/simulation/*' scripts/simulate -Dsimulation.firstSeed=5001 -Dsimulation.seedCount=5000
```

### One run

A run has three coordinators, one to three replica groups 40 ms away, two readers, and two or three sources. Half of the runs have
several groups, any of which can be empty. A run may also have spare agents, blobs, an idle source, existing data, a source to be
added, a retention of about a second with small standby disks, a small backlog limit, or bases of two parts. Model clients read and
write across the sources with causal tokens.

After a start without faults come 2 to 11 simulated seconds of overlapping faults from a random subset of:

- **Processes:** kill, also inside a disk operation; crash loop; pause; a thread descheduled at a file write, an fsync
  or an access to the control block.
- **Power:** loss on one host, one group or a whole region, also inside a disk operation or during recovery, with torn writes.
- **Network:** two-way and one-way partitions, also between groups; connection resets; a bandwidth cap on one host.
- **Disks:** slow; a failed fsync, after which the pages count as clean, as on Linux; full on one standby or a whole group; a damaged frame; empty or old on one standby of each group, one
  coordinator or any sources; empty on all coordinators; a deleted agent directory.
- **Copies,** up to three at once: an older image of a source on a second host, which may take requests (with the source's host name and MAC addresses, only once it is refused), or without an agent, so that only the proofs of its clients expose it; a second agent with another directory; a
  source's return to a snapshot of its disk and control block; a rollback that loses only writes from while its agent was down, also within one run of the service, as with memory.
- **Source hosts:** a service restarts with another control directory, or without its agent's directory; a flipped bit in a marker journal.
  All, some or a fraction of the agent's calls of its source throw an `IOException`, before, during or after their effect.
- **Files:** flipped bits in any file of a stopped standby or coordinator, in an agent's small files and in a service's epoch key, after a kill or a power loss; a deleted `identity`.
  Damage to a log has up to 512 bits in one entry, or truncates, zeroes or overwrites the end of a segment. The last entries of a log are preferred, also while the only other up-to-date standby is down. A group has one such fault at a time.
- **Data:** a source's blob is flipped or deleted, and later repaired, or its object deleted. One frame is damaged on all three standbys of a
  group; exactly the cuts that no standby then has must be reported as lost, and a promotion follows only once the newest cut is intact.
- **Clocks:** wall-clock steps of an hour; a suspended host, whose clocks omit the time. Monotonic clocks always drift.
- **Tokens:** forged epochs, physical times and replayed MACs; a source that adopts a forged epoch, as version 1.0.0 does; old tokens, whose writes may be lost or compacted; clients that send no dependencies.
- **Operators:** holds, leases, a lowered retention with and without its command, acknowledged breaks, reseeds (also two in quick succession), added sources, streams and groups, moves (also aborted,
  redirected and reversed), two competing promotions, and a planned or cancelled switchover.
  Promoted services start at once, and faults then hit both timelines.

Every 500th seed has 80 seconds of faults with 10 ms epochs. Every tenth seed serializes its messages.

### Checks

After each event, the checker reads what each standby has newly synced. It trusts no claim of a node, and no epoch in a timestamp.

| Promise | Check |
|---|---|
| P1 | Every restorable cut has each source's base and frames on two disks of the group that the topology names for that cut, at all times. A lost or damaged copy counts until it is repaired; a group has only one at a time, and no cut may have only lost copies. The watermark is on two disks before a reader returns it as confirmed |
| P2 | A cut has every write that a client had seen before one of the cut's writes, unless production has lost that write |
| P3 | Each delta and base has exactly the source's records. A read never returns less than an earlier one. A gap ends only where a timeline or a seeded generation starts, so no move causes one. No cut expires early, held or leased. No epoch has two records, and a standby has the topology that a saved cut's record names |
| P4 | The proven age is at least the time since the oldest acknowledged write that the cut lacks |
| Rule 1 | Every service comes to enforce the epoch key, and then accepts no forged epoch. No honest token is refused, unless a service that lost the key with its disk issued it |
| Rule 12 | No delta continues a lost history. A cut follows a break only after the break is recorded and an operator has reseeded. No break is reported without a loss |
| Rule 32 | Each layer turns the true state before it into that of its cut, and has the same records on every node. The nodes of a group end up with the same layers |
| Rules 20, 21 | A cut that lacks a dependency of a tracked write, or follows the reseed of a lost disk, is flagged before it is saved, and so is each later one until an acknowledgement. A flag starts nowhere else, except at an untracked write after a real loss. The last closed cut stays restorable, and ends up held. A lost disk or a clone's write raises an alert, which flags the untracked writes that depend on it |
| Rule 22 | The watermark counts each cut with an untracked write, and none whose dependencies can all be checked |
| Rule 13 | Every reseed has a cause that really occurred. A full group justifies only the next generation of the sources that it stores |
| `wait` | The running standbys confirm no token that names a write which the cut lacks, also a clone's or one that an earlier reply revealed, and none with another fingerprint in the same run. Without a loss, they report none |
| Rule 19 | An empty disk serves only after an operator has accepted its loss |
| Memory | No process queues more than 48 MiB on one connection or 128 MiB on all, at which the real network would close one |
| Rule 16 | Promotions agree and drop no announced cut. After a planned switchover, the final cut has every write that the old primary ever acknowledges, also on an added or wiped source. An old disk is sealed again |

Within 15 simulated seconds after the faults end, all requests and moves must finish, no source may stay sealed, and a fresh cut must
contain every earlier write. The operator reseeds a source only after it is reported as diverged. Then each standby's synced data
alone must restore its group's share of every restorable cut. With a short retention, every fourth seed and every promotion must
also free all older data, which includes that of moved sources.

Fixed schedules complement the seeds, among them:

- `StandbyFaultScenarioTest`: with one standby killed, paused, powered off, isolated or wiped, the loss window stays under 300 ms
  and the link carries at most 5% more bytes. With two down, no cut is saved.
- `LifeCycleScenarioTest`: standbys at `disk_limit_bytes`, and a lost standby disk during a source's rollback or after a switchover.
  Also two lost catalog logs, and a standby disk from before a promotion.
- `FullStandbyScenarioTest`: standbys that are full of unsaved data have their sources reseeded, and keep a held cut. They delete
  nothing while a catalog node is down, and leave no gap if space is added first.
- `GroupScenarioTest`: moves keep the loss window under 500 ms and leave no gap; a group that is down or empty, that a new
  agent does not know yet, or that alone has the floor.
- `OldSourceDiskScenarioTest`: an old disk during a link outage, before an unplanned promotion, and on either side of a switchover's fence.
- `OneWriterScenarioTest`: clones that start together or draw the same random numbers, an image while its source is down or cut off, and swapped agents.
- `CoordinatorLogLossScenarioTest`: an image or a second agent meets coordinators without a log, which the writer cannot reach.
- `ContentFlagScenarioTest`: the first flagged cut, alerts without a flag, and what an acknowledgement waives.
- `UnreportedBreakScenarioTest`: a promotion, or a restart of all witnesses, before an alert is committed.
- `ProvenLossScenarioTest`: evidence that only the standbys have, or that follows a promotion; stranded writes and idle clones flag nothing.
- `RepeatedLossScenarioTest`: a second incident of one host after `acknowledge`.
- `TakeoverScenarioTest`: the election delays neither a spare nor a reboot.
- `SourceHostScenarioTest`: damage to a shipped and to an unshipped marker, and an empty disk.
- `PromotionScenarioTest`: a source that is added or wiped during a switchover, and a read across a promotion.
- `OperatorSlipScenarioTest`: a lowered retention or disk limit, and a break that is reported after its last closed cut's retention.
- `SlowStandbyScenarioTest`: a capped standby, intact or empty, and slow readers, under a load that can reach the limits of the queues.
- `AbandonedUploadScenarioTest`: 3,600 abandoned uploads add nothing to the acknowledgements.
- `RetransmissionScenarioTest`: two standbys lose an unsaved delta in turn, and the agent sends it again without a reseed.
- `OldStandbyDiskScenarioTest`, `AbsentStandbyScenarioTest`: an old disk that no reachable peer can expose, without and with `crosscut recover`.
- `ForeignDirectoryScenarioTest`: a standby with the directory of another backup, or with another timeline in its file.
- `FileDamageScenarioTest`: each small file is rebuilt, and a standby with a damaged log confirms no cut and no promotion without both peers.
- `DamageScenarioTest`: a damaged blob with and without block checksums, a missing one, and every copy of a delta or a base damaged.
- `ClockPauseScenarioTest`: the age with one, each or all standbys suspended.
- `TightDiskScenarioTest`: a file system below the limit, and compaction and an outage near it.
- `LayerScenarioTest`: missed floors, a merge on one node only, damage in different layers, and power losses during merges under holds.
- `DiskCapacityScenarioTest`: file systems that overwrites or another program fill; restarts, repair and compaction on them.
- `ForgedTokenTest`: an accepted forged epoch never makes the age too small and is skipped; the key outlives a reboot and all coordinator disks.

### Scale

`scripts/simulate --scale` runs 1,000 hosts with 10 streams each, and 100 replica groups, under the same checks. It takes about
100 s; `-Dsimulation.hostCount=N` sets another size. The load is light and carries no dependencies, so the figures show the protocol's own traffic, sent and
received, on the busiest host of each role. They are in simulated time, in which computing is free, and are those of version 1.0.0, which has no writer election.

| | Steady | Move of one source | Restart of the coordinators' leader |
|---|---|---|---|
| Maximum loss window | 144 ms | 367 ms | 285 ms |
| Coordinator | 12,318 messages/s, 1.3 MB/s | 16,469, 3.5 MB/s | 12,271, 1.3 MB/s |
| Standby of group 1 | 9,952 messages/s, 1.3 MB/s | 11,483, 3.6 MB/s | 10,161, 1.4 MB/s |
| Other standby | 1,892 messages/s, 0.19 MB/s | 2,133, 1.4 MB/s | 2,260, 0.20 MB/s |
| Agent | 354 messages/s, 0.02 MB/s | 566, 0.03 MB/s | 355, 0.16 MB/s |

`ScaleTest` compares 20 hosts with 60, and fails if any node's traffic grows faster than the cluster.

### External sources

`ExternalSimulationTest` runs the production nodes and `DependencyContext` with three model servers, one of which reveals writes before its log has them. They have one to three agents each. A seed
has up to eight events, such as a kill, a partition, failing calls, an expired log, a false token, a long outage of one server or the loss of all coordinators' disks. It then reads every saved cut from
each standby, and compares its records with the clients' true history (rules 22 and 24 to 29). It takes `simulation.firstSeed`, `seedCount` and `faults`.
A further case applies eleven faults to the host of a writer, and requires that none adds over 500 ms to the loss window, or causes a seeding, a gap or a flag.

`FleetSimulationTest` runs a failover and a failback onto hosts (rule 30): the real catalog, each host's state machine and two concurrent `promote` commands, with a model of the
storage and the services. Commands and hosts are killed, paused, cut off, wiped and lost. Each source must be served from one directory only, and only once every host has the cut and all decisions.
It takes the same three properties.

### Archive

`ArchiveSimulationTest` adds the production archiver to each catalog node, and a store that is down, slow, loses requests or returns wrong bytes. Beside node faults, reseeds, moves and a promotion, it places and releases holds and leases, and evicts layers. A third of the seeds have breaks, and a third lose cuts on the standbys.
After each change it checks that every retained cut is on the standbys or intact in the archive (rule 33), and at the end it compares all archived data, and the layers of each stub, with the model, and the flags with the standbys'. It takes `simulation.firstSeed` and `seedCount`.

### Mutants

Each patch in `scripts/mutants` breaks one rule of the protocol. `scripts/mutants/run [PATCH...]`, a part of `scripts/test`,
compiles the patched files ahead of the class path, and fails if a patch does not apply or the simulation does not catch it.
A patch's `Faults:` line sets `simulation.faults`, its `Runner:` line selects another main class, and its `First seed:` line starts the search at a seed that has caught it. `SEED_COUNT` (1,000) and `JOB_COUNT` (all cores) set the effort. The nodes' own
run-time invariants are on, so a violation fails the seed, and catches some mutants before the checker does.

### Not covered

- The stand-ins' sockets, state store, transactions and deletion of blobs, the agent watchdog, the `status` text, restore
  plans and the commands. Tests on real processes cover those.
- A lease that lapses, and a second promotion.
- A standby that returns to a snapshot with its memory, which only `MemorySnapshotScenarioTest` has.

The seeds exclude these schedules, some of which meet [known issues](../docs/known-issues.md):

- A source returns to a snapshot with memory that has all markers of the announced cuts, but lacks a later one.
- All three standbys of a group are replaced at once.
- A source loses its disk while a copy of it runs, or again before a cut of its new history is announced.
- A copy with its source's host name and MAC addresses runs for long enough to become the writer, or takes writes before it is refused.

The checker excuses the other [limits with an old source disk](../docs/design/guarantees.md#limits-with-an-old-source-disk).

## Checking the promises on real machines

`scripts/promise-check` records what clients send and get back while you inject faults, and checks that record against
[promises P1 to P5](../docs/design/guarantees.md). It uses only the client libraries and the `status`, `cuts`, `topology`, `restore` and `dump`
commands. It reads no wall clock and no timestamp of the product, and was written without reading the backup's code.
It writes keys and messages that start with a random run id, so use a test cluster.

To measure speed, run [`bench` on the same hosts](../docs/guides/bench.md#separate-hosts); it shares no code with this checker.

### What is promised, and what is covered

| Promise | Source | Checked by |
|---|---|---|
| Only saved cuts restore, and a saved cut is on two standbys of every group | [P1](../docs/design/guarantees.md) | Restores from different pairs; an unsaved cut; `quorum_loss` phases |
| Every announced cut restores after power loss on all standbys, and after losing the region and one standby of each group | [Guarantees](../docs/design/guarantees.md) | `restore --from` after that fault |
| A confirmed wait means that an announced cut has what the token's context wrote, read or imported | [Client](../docs/guides/client.md#waiting-for-a-saved-cut) | `record --trust` |
| After a rollback, or writes to a clone, a wait confirms no lost write, and a cut is closed or flagged | [Guarantees](../docs/design/guarantees.md#limits-with-an-old-source-disk) | `source_break` phases |
| A cut is causally closed, across reads, deletes, consumers and token hand-offs | [P2](../docs/design/guarantees.md), [client](../docs/guides/client.md) | The markers of every cut; the content of the restored ones |
| A transfer or batch is restored completely or not at all | [Stand-ins](../docs/reference/standins.md) | `partial_transaction` |
| Cuts only advance, never change, and stay within retention | [P3](../docs/design/guarantees.md), [retention](../docs/guides/retention.md) | Every status line and listing; repeated restores |
| The newest cut is under 1 s old, also when one coordinator, standby, agent or service fails | [P4](../docs/design/guarantees.md) | `loss_window_exceeded` |
| The reported age is never too low, whatever the wall clocks say | [P4](../docs/design/guarantees.md) | `age_understated`, `age_outdated`, to within about 60 ms |
| Status names the streams of an unreachable host | [Guarantees](../docs/design/guarantees.md) | `phase --blocked` |
| No write waits for the backup | [P5](../docs/design/guarantees.md) | Statistically; see [Limits](#limits) |
| Adding a group and moving a source keep all of the above | [Topology](../docs/guides/topology.md) | `move` in a `backup_fault` phase; restores of cuts from before, during and after it |

The verdict does not cover `restore --time`, `follow`, promotion and failback, the reports of `verify` and of damaged data, drills, stranded writes,
full disks, added streams, TLS and roles, metrics and alerts. The README lists the [known issues](../docs/known-issues.md) that break these promises.

### The latest result

On commit 623c12cc, which lies between 1.0.0 and 2.0.0, no check of P1 to P4 failed in seven runs with 266,965 acknowledged writes and 50,222 confirmed waits. They included damaged and old disks, rollbacks, a clone, the upgrade from 1.0.0,
and real power loss on eight virtual machines. There, P5 failed for one of 36,898 writes, which took 485 ms while the standbys caught up; its cause is unproven.
The [journal](outside-check.md#the-latest-check) has each run and what it leaves out, and the runs of release 1.0.0 on 19 machines with two replica groups.

### A run

```sh
# Beside the standbys, on a machine that does not fail. Start this first.
scripts/promise-check observe --config crosscut.toml --history history --listen 0.0.0.0:7900 &

# On two or more machines of the primary region. Add background load with `crosscut load --allow-production`.
scripts/promise-check record --config crosscut.toml --history history --name a \
  --observer dr-0:7900 --listen 0.0.0.0:7901 --peer app-1:7901 --trust tls/trust.pem &

# From any machine: name each phase, and inject its faults with your own tools.
scripts/promise-check phase --observer dr-0:7900 normal baseline
scripts/promise-check phase --observer dr-0:7900 backup_fault kill-leader
scripts/promise-check phase --observer dr-0:7900 backup_outage host-cut-off --blocked db/0
scripts/promise-check phase --observer dr-0:7900 other restores

# On the observer's machine, after editing the agents' groups in every host's file:
scripts/promise-check move --config crosscut.toml --history history

# There too: each cut from two pairs of standbys of every group, and again after losing the region and one standby.
scripts/promise-check restore --config crosscut.toml --history history --scratch /var/tmp --cut random:2,phase:kill-leader
scripts/promise-check restore --config crosscut.toml --history history --scratch /var/tmp --cut newest,again:1 \
  --from standby-0,standby-1

# Stop the recorders, and copy all history files, plain or gzipped, into one directory.
scripts/promise-check verdict --history history
```

The verdict gives each check's cases, violations and first examples, and each phase's loss window, reported age and
write latency. A promise is `held`, `broken`, or `incomplete` if one of its checks had no case or left over a tenth of its
cases undecided. The exit code is 0 only if all five held.

`PROMISE_CHECK_CLASSPATH` and `CROSSCUT_CLASSPATH` run prebuilt jars on machines without Maven.

#### Phases

A phase lasts until the next one. Most checks apply always; the kind adds those that depend on the faults.

| Kind | Faults | Loss window under 1 s | Write latency |
|---|---|---|---|
| `normal` | None, and recovery is complete | Required | The baseline |
| `backup_fault` | One coordinator, standby or agent; a move | Required | Compared |
| `service_fault` | A service process, while its host stays up | Required | |
| `backup_outage` | No cut can be saved, or a backlog drains | | Compared |
| `quorum_loss` | In some group, at most one standby can receive data | | Compared |
| `source_break` | A source loses acknowledged writes, by a rollback or to a clone | | |
| `other` | Warm-up, a source host, anything else | | |

Start a phase before its fault. The exceptions are `quorum_loss` and `--blocked`, whose fault must last for the whole
phase: start it after the fault, and start another before the repair. Keep the load equal in the phases whose latency counts.

A `source_break` phase needs `--broken` with all streams of that source. Start it while cuts are fresh and before you copy the disk, and end it after the rollback or the clone's last write.
A break reuses log positions, so the markers of those streams are checked only in earlier cuts. Cuts from 2 s before the phase on may be flagged, and their content then need not be closed.
After a gap, they may lack confirmed writes of those streams. Restore the last closed cut and both sides of each gap, and do not run `crosscut acknowledge`.

`scripts/check-lagging-standby DIRECTORY` is a complete run on one machine. It checks P1 to P3 after the loss of the only up-to-date standby.

### The record

Each recorder runs 12 sessions. A session has its own client and causal token, and sends one operation at a time.

| Chain | Operations |
|---|---|
| Payment | Puts a draft object; writes a draft row in a batch; overwrites a pointer row that all machines share; puts a receipt, sometimes by upload; transfers three rows; publishes; sends its token to another machine; deletes both drafts |
| Hand-off | Imports that token, and puts an object |
| Audit | Reads a pointer, then its draft or the draft's absence, and writes to another service |
| Consumer | Consumes the messages of all machines, writes a row, and commits its offset |

Each payment, hand-off and audit awaits its token in the background, for up to a minute. It has its own scope, except for a quarter of the payments.

A write is recorded before it is sent. A session gives up on an operation after 1 s, so that traffic reaches the other
servers while one is down; a late reply is still recorded. A write without a reply may be present or absent, but if
present it needs its predecessors. The predecessors of an operation are, transitively, the previous operation of its
session, the sender of its token, the writes and deletes that it read, and the earlier writes of its stream.

The observer records each line of two `status --watch --interval 20ms` processes, and the markers of every cut from
`cuts list --markers`. Every few seconds it also lists the cuts, and shows an earlier one again.

A dump is read once: all of it is hashed, and only the run's keys are kept.

### Time

The reference is the observer's monotonic clock. Recorders ask for it five times a second. An answer was read after its
query was sent and before it arrived, so each acknowledgement gets an earliest and a latest time on that clock. They lie
one round trip apart, plus 0.2% of the time to the nearest answer. Neither symmetric delays nor a working link are assumed.

The observer polls the pipe of `status`, so for each line it knows a time before the line was printed, even if the observer
itself is delayed. A line's age was measured after the previous line was printed.

A cut lacks a write if the write's position is beyond its marker, or beyond that of a later cut. The loss window is then at
least the time from the write's latest possible acknowledgement to the line's earliest possible measurement. Only this lower
bound can raise a violation. So an age that is too low by less than about one trip across the link plus the status interval
goes unnoticed. A line is *undecided* if its age lies between bounds that
are over 500 ms apart, or if the limit of 1 s lies between its bounds.

### Checks

| | Check | Violation |
|---|---|---|
| P1 | `restore_failed` | An announced cut within retention does not restore from a pair of standbys, or cannot be dumped |
| | `unsaved_cut_restored` | A cut above the newest saved one restores |
| | `content_differs_from_markers` | A restored key does not show its last acknowledged write before the marker |
| | `announced_before_durable` | An announced cut contains a write requested after the announcement, or after the start of the current `quorum_loss` |
| | `confirmed_cut_unlisted` | A wait returned a cut, and the next `cuts list` ends before it |
| | `confirmed_write_missing` | By its markers, the cut that a wait returned lacks the token's write |
| | `confirmed_write_not_restored` | The dump of that cut or a later one lacks a write that the token's chain made, read or imported |
| P2 | `markers_not_closed` | By its markers, a cut contains a write but not one of its predecessors |
| | `content_not_closed` | The same, from the dump alone: a predecessor is missing or stale, or a delete is undone |
| | `partial_transaction` | Only some rows of a transfer or batch are restored |
| | `unexpected_content` | A restored value has wrong bytes or a wrong offset, is duplicated, or was refused or never written |
| | `unexpected_read` | A service returned what no earlier write explains, or lost an acknowledged draft |
| | `cut_flagged` | A cut is flagged, and no `source_break` phase explains it |
| P3 | `saved_epoch_decreased` | `status` or `cuts list`, answered by two standbys, reports less than one that finished earlier |
| | `epoch_sequence_broken` | `cuts list` repeats an epoch, or skips an unexpired one outside a listed gap |
| | `marker_decreased` | A cut ends before an earlier cut in some stream |
| | `cut_changed` | `cuts show` gives other markers, hash chains or flags the second time |
| | `cut_vanished` | An announced cut within `retention` is later below the oldest cut, or in a gap |
| | `restores_differ` | Two restores of a cut differ in digest or in any line of the dump, background load included |
| P4 | `age_understated` | The reported age is below the loss window at the time of the previous line |
| | `age_outdated` | The reported age is below the loss window of 100 ms before it was printed. A starved `status` process can cause this too |
| | `staleness_unreported` | The state is `healthy` or `degraded` without a proven age of at most 1 s |
| | `blocked_stream_unreported` | From 1 s into a phase, status does not name the phase's `--blocked` streams |
| | `loss_window_exceeded` | The loss window exceeds 1 s, or status prints nothing, in a phase that requires fresh cuts |
| P5 | `median_latency_increased` | In a phase, a service's median write latency exceeds that of the baseline by more than 5 ms |
| | `tail_latency_increased` | Over 5% of those writes exceed the baseline's p99 by more than 5 ms |
| | `write_stalled` | One write exceeds the baseline's maximum by more than 250 ms |

### Limits

- P5 is a statistical comparison, because a client cannot see why a write was slow. A busy machine can fail it, and a rare
  wait of under 250 ms passes it.
- Freshness is checked only at status lines. A short excess passes while `status` itself waits or restarts.
- P1 is `incomplete` without `--trust` and a `wait_address` on the standbys.
- A run that wipes or rolls back a source's disk without a `source_break` phase is reported as broken. With one, later writes of its streams are checked only in restored cuts.
- Expiry and compaction are exercised only if the run outlasts `retention`. `--cut epoch:NUMBER` restores a held cut; the verdict compares
  its content, but excuses a failure after `retention`, so check the exit code of `restore`.
- A recorder's process may be killed, but its history file must survive. The observer cannot be restarted within a run.
- The verdict keeps all operations in memory. At the default rate, a recorder writes about 100 KB a second, or 15 KB gzipped.

### History files

Each file is JSON Lines with one `Event` a line, and starts with a header that has format version 1 and the run id:
`observer.jsonl`, `recorder-NAME.jsonl`, `operator-TIME.jsonl`, and `dump-SHA256.jsonl` for each distinct dump.
