# Rule 21: a flag follows from the cut's content

**Problem.** Release 2.0.0 had seven routes to a flag. Only one, the standbys' check of logged dependencies, tested closure. The others saw evidence of a loss
(a clone's tail, a client's proof, a refused wait, an uncompared claim, an agent after a promotion, a divergence) and guessed when it had begun. Nine open bugs were wrong guesses:
too early (KB257, KB271, KB281, KB295), too late (KB162, KB255, KB275), or stored in the wrong place (KB238, KB300). Even the dependency check took its first flagged cut from the proof's saved epoch.

**Decision.** A break starts at the first cut that lacks a logged dependency, or at the reseed of a diverged source. All other evidence is an alert, which is a fact about the source. A reader combines it with the
watermark's untracked cuts. So a guess can affect only cuts that rule 22 has already declared unchecked.

Only the options in bold were built.

| Question | Options | Reason |
|---|---|---|
| What a cut waits for while a clone takes writes | A commit that lists its own missing dependencies; any unacknowledged break; **a break that extends 16 cuts beyond the last report** | The first costs a topology change for each cut. With the second, an acknowledgement can commit between the check and the save, and unflag the cut. With the third, only a later cut can be acknowledged, so the check needs no knowledge of acknowledgements |
| What an acknowledgement waives | The exact proofs; those of the same connection; **the earlier writes of the same run, from no later epoch than the break** | See below |
| Who turns an alert into a flag | The writer, with a break; **each reader** | An untracked write after the alert would otherwise need its own commit, and none is possible after a promotion |
| Where an alert lives | Only the topology; only the standbys; **the topology, and the standbys until it is there** | A wait can be refused when the primary region is gone. Empty standbys need the topology's copy |
| Who verifies a refused wait | The service, through a forwarded file; **the standbys** | They have the key and the verdict. The file could be overwritten (KB275) |
| A proof without a fingerprint | A loss; a question to the standbys; **nothing** | The first was KB295. A write that depends on it is untracked (rule 22) |
| An uncompared claim | A flag after 3 s, for which readers wait; **an alert at once** | An alert flags no tracked cut, so it needs no timeout, and the standbys need not pause |
| The agent of an ended timeline | Nothing; **its tail raises an alert if its journal lacks the final marker** | The first was built, and left untracked writes to a clone unflagged that 2.0.0 had flagged (`agentOfACloneFlagsTheCutsAfterAPromotion`) |

## Two corrections of the rule

**"`acknowledge` waives the listed dependencies" cannot mean equal proofs.** After a rollback, each client process keeps another position of the lost log, and sends it again on each new connection. An idle process, or
one whose proof a seeded base has merged, would open a break of its own weeks later, and stop all waits. So a listed proof also waives the earlier positions of its run, and a divergence lists the lost tail.
A snapshot with memory keeps its run, so its later writes can fall below a waived position. The proof's epoch excludes those unless the client has seen no epoch since the break. No standby has a fingerprint of a lost write,
so a cut counts as untracked if only a later position waives one of its dependencies. `SourceLossesTest.acknowledgedBreakWaivesOnlyTheListedWrites` has both sides.

**"Since the source was known to be intact" must not reach behind an acknowledged divergence.** The first cut of a reseed is untracked. Any old token of the lost generation would therefore flag every cut since the reseed again.
Its alert starts at the acknowledged cut instead (`alertOfAnAcknowledgedDivergenceConcernsOnlyLaterCuts`).

## Wrong guesses

- An alert's flag replaced the hold of a break whose last closed cut it covered. If the alert began at the first saved cut, nothing was held. A break that a promotion had dropped had the same effect. The seeds found both.
- A divergence's alert started at the lost writer's last claim, which can be one cut older than the provisional hold (KB311, seed 51 with untracked clients). The claim now counts only if the disk has every marker.
- A wait raised an alert for any position below the cut's marker. An old disk's own new writes are such positions until its reseed, so the alert now needs the proof's epoch to be saved, unless the timeline has ended.

## Stored data

A watermark of 2.0.0 lists every cut as untracked. Its stored claims and proven losses are therefore read as alerts, and flag the same cuts. Its committed breaks keep their last closed cut, and its known losses still waive.
The stand-in no longer reads `forwarded-proofs` and `unconfirmed-losses`, which had only undecided proofs.

## What remains

- The provisional hold, because an alert can arrive after the retention, and its source may have only untracked writes.
- A missing dependency that is reported while an acknowledgement commits extends the old break, and so voids that acknowledgement. A separate break for each report would be exact, but a clone that writes every few seconds would fill the topology.
  That is KB1018, for which `SourceLossesTest` has an expected failure. It flags closed cuts, and unflags none. Letting readers split the break at the acknowledgement is unsafe by itself, because a standby skips the check of a cut that the extended break flags.
  Announcing the acknowledgement to the agents before its commit would work, and needs a new catalog operation.

## The resulting rules for alerts

| An alert is raised when | The source was last known to be intact |
|---|---|
| A source diverges | At the last saved cut before its loss. For a disk at another host name, address or directory, at that disk's oldest marker |
| A clone's log has writes that the writer lacks | When the writer last compared that log, or else at the clone's last marker |
| A proof of a lost write reaches the service, a wait or a cut | At the saved cut that the proof names |
| The agent of an old disk or a clone runs, until the writer has compared its log | At that disk's oldest marker |

A lost write is reported once. So a break has no alert of its own if an acknowledged alert has reported its missing writes, or if a flagged promotion has caused it.

Status lists each alert until it is acknowledged, and `restore` and `promote` print those that concern their cut. If that cut is not flagged, it is causally closed, but may
lack the lost writes. A refused wait raises an alert after a promotion too. If that flags the final cut, it flags the new timeline's cuts as well.

A source can stay down for longer than the retention before its alert. The catalog therefore places a *provisional hold* when the floor passes the oldest cut
at which such a source was intact, and releases it when every source has shipped again. It is listed with the other holds, and costs disk space as they do.
If an alert's last closed cut has expired all the same, the oldest remaining cut is held instead.
