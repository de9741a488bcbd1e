# One writer for each source

2027-01-08.

## Problem

Standbys and coordinators knew an agent only by the name in its certificate, which a clone has too. On real processes:

| Fault | Result |
|---|---|
| A source host and its clone start together | In 6 of 9 tries a cut restored without a warning, with messages whose rows it lacked, or with rows that only the clone had |
| An older image runs for 8 s | The healthy source stayed `diverged` |
| A second agent with another directory | 67 reseeds in 14 s |
| A snapshot with memory | The control block said that nothing was lost, so the agent reseeded by itself |
| A rollback while two coordinators are down | Unnoticed: evidence left the host only with a marker |
| Two agents swap `source` | After the advised reseed, a restore had messages in `db/*` |

Two copies are identical at the fork, so no stored identity tells them apart. Only what each does afterwards can.

## Who votes

These options were reasoned about; only the last was built.

| Option | Verdict |
|---|---|
| An id in the agent's directory, or the boot id | A disk clone has the first, and a memory clone has both |
| A writer in the topology, committed through Raft | A takeover would wait for a commit, and not work with two coordinators down. It also fences nothing: the frames go to the standbys. `SourceHistory` is stored positionally, so it cannot gain a component |
| The coordinators withhold epochs from all but one process | A writer that is cut off from them still ships the markers that it has |
| Register each marker with two coordinators before shipping it | Closes the last race below, but adds a round trip to every cut |
| A lock in the service's directory | Stops only the second agent, and lets it win against the spare |
| **Each standby votes for one connection, and two votes elect** | The fence is where the data goes. The claim travels ahead of the spare's first request, so it costs no round trip |

The vote belongs to a connection because a memory clone shares the process id, the session ids and every later random number.
Its data connections would pass the standby's check, so the agent uses a new one only after an acknowledgement on its control connection.

Coordinators run the same registry, and their votes do not count. They are there for the link outage: an image that alone reaches
the standbys learns from them that its source is alive, and a rollback meets their copy of the tail. That replaced `UnshippedMarker`, through which an image
could have made its healthy source diverge.

Loss windows in `TakeoverScenarioTest`, in simulated time, with a 100 ms epoch and an 80 ms round trip:

| | Before | After |
|---|---|---|
| Maximum of 10 takeovers by the spare | 297 ms | 307 ms |
| A reboot after 1 s without power | 1,347 ms | 1,346 ms |

An agent sends or receives about 415 messages/s in `ScaleTest`, against 354 in the published run. Each coordinator gets 10 more from each agent.

## Which copy wins

First come is wrong when the first is an image, so a process has a priority: it lacks nothing and is at the last writer's location, it is elsewhere, or it
lacks something. All but the first wait 2 s, and give way to a better one. That delays the report of a real break by 2 s. The standbys therefore stop confirming cuts meanwhile:
without that, a lagging host completed six cuts in the test, which a promotion would have taken unflagged.

A process that lacks history and has run beside a writer stays refused until it is restarted. Otherwise it would declare a break at the writer's next reboot. The proof that
both ran is causal (the writer echoes the rival's connection id), because a dead predecessor's delayed claims look alive to a timer.

| Rejected | Why |
|---|---|
| Seal the refused copy's service | If the election picks the clone, the backup stops production (P5). A second agent shares the writer's service |
| Hand over to whichever copy takes writes | An image with one stray write would displace an idle source |
| Treat a copy's writes as `diverged` | The image would stop the backup after all |

So a copy's writes only flag cuts. The break has a negative generation, which also holds the epoch of its latest report, since the stored record cannot change. The flag starts
at the newest cut that the copy knew to be saved while its tail was still in the writer's log. If it had written before its first claim, rule 6 gives its last common marker.

An image that boots while its source is down is indistinguishable from a rollback, and reports a break. The source withdraws it on its return.

## A lost journal or a rolled-back host

The control block was the evidence, and a snapshot with memory restores it. Now `placed-epoch`, in the service's directory, also has the epoch that the journal had
reached. A journal behind it is lost; a journal that agrees with it, but not with the standbys, went back together with the service. An agent with a lost journal places no marker, which
would erase that evidence. The first idea, comparing the standby's marker with `open_epoch`, fails: a rolled-back agent raises it within milliseconds.

## A writer whose source fails

An agent retries a failing source, and went on claiming meanwhile. A replacement host waited for ever, and one with an old disk was refused for having run
beside a writer (`ReplacementHostScenarioTest`).

| Option | Verdict |
|---|---|
| A priority below `OUTDATED` for a failing process | Not built: it changes the order on every witness, and the process cannot inspect its source to fill in a claim |
| Send no claim whenever the source fails | Not built: only a writer can reseed past an unreadable log |
| **Send none once the source has failed for 3 s without a saved cut, if a competitor is running** | To the witnesses this is a partition, so the fence is unchanged |

From the first failure on, the writer lists no competitor as seen. The withdrawal lasts at least 5 s, because a failure of only the reads ends with it.
Such a process then returns, and displaces a replacement that lacks history and has not been reseeded. An old image that boots during a long failure
reports a break, as it does during a reboot, and the source withdraws that break. A disk that hangs without an error still keeps the votes.

## Wrong guesses

- *A rival whose tail grows below the writer's has writes of its own.* Meant for memory clones at trimmed positions, where only the run id is compared. A second agent's
  delayed claims look the same, and gave false flags in 4 of the first 230 seeds. The copy now says so itself, once it has found that it lacks the writer's tail.
- *A process that gives way need not seal.* After a switchover, a rebooted old disk gave way to its own dead predecessor for 500 ms, and took a write.
- *Three standbys always know the newest marker.* Once the last delta had expired and each was rebuilt from its peers' bases, none did, and an old disk was reseeded without a break.
  That was an older bug, which the 2 s made reachable. A compacted base now supplies its marker.
- *Tails in memory suffice.* A power loss of the primary region during a link outage erased them. Witnesses store them once a second.
- *A host that lacks the newest marker was rolled back after it.* It may have taken writes all along with its agent down, while a clone was the writer. Witnesses now keep the last writer
  of the former location, and the break starts there. The price: returning to the old host after a migration flags the cuts since that migration.
- *Status need only name the sources that lack the next epoch.* Two swapped agents can stop at different epochs. Status then gave the remedy for one of them, and
  `OneWriterTest` timed out. It now names every refused agent.

## What remains

- Two copies that both had every marker could each ship one, if the first reached a single standby that was cut off from its peers. [KB18](kb18-two-copies-one-epoch.md) closes this.
- A client that reconnects holds a proof beyond the end of a rolled-back log, even if the agent was down. [client-evidence.md](client-evidence.md) uses that.

- The simulator cannot copy a running process. Its memory snapshots restart the processes in the same boot, and one scenario gives two agents the same random numbers.
- Seeded runs stop a copy with the source's host name before it could rightly win, so that the checker needs no excuse. Only fixed schedules cover a clone that starts with every marker.

## Background writes of an idle clone

With `retention`, a queue writes a trim record for messages that are older, up to 1/16 of the retention or half a
second late. Age is measured on the monotonic clock, and starts again from zero when the server restarts.

A server with an `[[agent]]` may be an idle clone. So a queue trims only while it takes writes or its cuts are saved, or for a read, which waits up to 250 ms for
an overdue trim. A database recovers no transfer until its first write, a read of a locked row, or its agent has been the writer in this boot.
