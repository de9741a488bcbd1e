# Cuts of which every copy is gone

## The problem

The watermark says which cuts were saved, and 1.0.0 took that for what is restorable. With one frame destroyed on all three standbys,
`cuts list` and status offered the cuts behind it, the floor moved past the last intact cut, and `promote` fenced the primary and then
failed. If the frame was in a compacted base of a source that had started empty, nothing asked for a new base, and no cut was saved again.

## Who decides that a cut is lost

| Option | Result |
|---|---|
| Each reader asks all standbys what they lack | Not built. Expiry needs the same answer inside the catalog's leader, so the logic would exist twice |
| Commit lost cuts in the catalog log | Not built. A loss is not a decision: it ends when a stopped node returns, and a restore must work without a leader |
| Every node reports what it lacks of each source, and catalog nodes intersect the reports of a group | **Chosen.** The result travels in the report that every reader already gets |

One node that lacks a cut may only be behind. A saved cut was on two nodes, so two that lack it prove that a copy is gone. The cut is
therefore lost when at least two nodes of a group report, and none has it. A node reports only what it has lacked for 250 ms, which keeps
the newest cuts out of the reports: normally they are empty, and sent once a second. When a reader reaches one node only, that node's own
report counts.

Nobody knows of damage that nothing has read. The first node that finds it asks its peers for the frame, their reads fail, and so all
three know within moments.

## What uses it

- **Expiry** stops at the newest intact cut, and does not move at all while no node of some group reports (rule 19).
- **The age** is unproven while the newest saved cut is lost, so status is `stale`, and `wait` confirms nothing.
- **`restore --cut latest`** is refused, with the newest intact cut in the message. Falling back silently would exit with 0 on data
  older than what `wait` has confirmed.
- **`promote`** applies the newest cut to its directory *before* it fences. Asking the standbys first would miss damage that nothing has
  read. The work is the same, only earlier, and a planned switchover to a cold directory no longer refuses writes during the copy.
- **The agent** resends a lost delta if its source still has it, and otherwise reseeds, as before. It now also reseeds when all three
  nodes have had its deltas for 3 s without an intact state under them.

A wrong guess was to report only the cuts that two consecutive readings lack. Cuts that had been saved on top of the damage just before it
was found then looked intact for 250 ms. A node now reports the whole range if any of it has lasted.

Seed 609265 showed that "all three" was too strict. One standby had returned with an old disk and lacked deltas that its peers had
compacted into the damaged base. It could never have "the deltas", so it never asked for a base, and no cut was saved again. A node now
also reports a state that has stayed below the floor for 3 s, and the agent reseeds when two nodes lack a base and the third reports either.
Two nodes alone do not suffice, because the third may be sending them an intact base. Nor do three nodes below the floor: that is
possible without damage in a group that a source has just moved to.

Seed 820634 lost every copy of a delta from before a move, and then restarted the agent. The agent waited for its new group to have all earlier deltas,
so it opened no session, and only a session notices a delta that nobody has. A saved cut of the new group now proves that they had arrived.

Seed 1191622 lost every copy of a base in the group that a source had just left. The new group was two epochs behind, and compaction had
replaced those deltas with that base. Its nodes were all below the floor, which is no reason to reseed, and the previous group reported
only on its current sources. That group now reports until a cut of the new one is saved, and the agent applies the same rule to it, unless a
node of the new group has a usable state, from which it can repair itself. Delaying the end of a move until the target has every delta was
not built: the previous group receives more deltas until the move is committed, so the gap would remain.

Catalog nodes first intersected the reports only on their own 250 ms timers. `DamageScenarioTest` then saw one node report a loss while the
leader, which had the same reports, moved the floor past the last intact cut. A report of missing cuts is now combined on arrival.

## A copy in the other group

A move copies a source's unexpired history, and readers ask every group of its assignments. But only the responsible group's reports counted,
so a cut that the old group had lost was refused while the new one had it. The old group normally repairs itself from the new one, so
`DamageScenarioTest` needs a partition between them.

Waiting for that repair was rejected, because it fails when the old group is full or cut off. Letting the reader try a lost cut anyway would leave
status and expiry with the wrong answer. Each node therefore also reports the cuts of other groups that it can reproduce, which changes only
with the floor, and one such copy ends the loss. The target of an unfinished move does not count: readers do not ask it, and an abort deletes its copy.

Seed 1001760 found such a target that did count, because it had been responsible for earlier cuts. After the abort it kept the later
deltas, but only until the floor passed its own last cut. The responsible group does not repair cuts after the last move from it. In
`DamageScenarioTest` the floor therefore moved to cut 75 instead of the last intact cut, 69, and that same step deleted the only copy. A
copy now counts only from the floor to its group's last assigned cut of the generation: expiry keeps exactly those, and the responsible
group repairs itself from them. The checker was right, and is unchanged. Repairing from the later deltas too was not built: it would poll
the other group whenever a node lacks the newest cut, for data that is there only by chance.

The other group keeps no base for a held cut. The floor therefore [waits](kb6-held-cut-after-move.md) until the responsible group has repaired it.

The reports now also go to a node's peers. A standby outside group 1 had not known that its group's cuts were lost, and its health
endpoint showed `repairing` until they expired.

## What remains

A hold on a lost cut has no base, so the standbys keep the log from there on, which one seed found. Deleting it automatically was rejected:
three nodes that each lack a different delta for a moment would destroy a held cut. Status asks the operator to release the hold.

Compaction runs after the floor is committed, so the standbys now [read its input first](kb5-compaction-read-first.md).

## "No intact copy" without damage

`restore` and `follow` sometimes gave that error for an intact cut. Reads of frames were already retried with a new plan, but the plan
itself takes two queries for each source: the newest base, and then its hash chains. All nodes learn a floor together and finish
compaction together, so the base could vanish everywhere between the two. `CutReader` now asks for the base again, and gives up only when
the same base fails twice.
