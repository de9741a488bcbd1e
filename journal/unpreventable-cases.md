# Eight bugs that no protocol was said to fix

KB2, KB9, KB17, KB20, KB21, KB22, KB61 and KB239 each had an argument by indistinguishability: two executions give the deciding nodes the same input, and need different answers.
A reader who had written none of them tried to refute each, by asking three questions:

1. Is there a party outside the argument that knows the difference, and that could be asked?
2. Is the other execution's answer really required, and by which promise?
3. Does the argument cover all of the bug, and the case that its test shows?

| Id | Verdict | Rests on | Changed |
|---|---|---|---|
| KB2 | Holds | Recovery with two standbys, not P5 | Nothing |
| KB9 | Holds | P5 | Nothing |
| KB17 | Holds only if the original's service is unreachable too | Resuming without an operator, not P5 | Nothing |
| KB20 | Covered less than the bug | P4 | The reader uses a corrected wall clock |
| KB21 | Holds | P4 and P5 | Nothing |
| KB22 | Holds for the report, not for its permanence | Rule 12 | The original withdraws the break of any image |
| KB61 | Did not cover its test | Bounded storage, not P5 | A delta keeps every fingerprint |
| KB239 | Holds for `promote`; wrong about the prevention | Promotion without the primary region, not P5 | Agents prevent the second backup too |

[The guarantees](../docs/design/guarantees.md#what-no-protocol-can-prevent) state what remains.

## KB2: a standby restored with its memory

A and B save cuts without C. A is lost, and B returns to a snapshot from when C was current. [The argument](kb2-old-standby-disk-voted.md) compares that with a restart of B.

| Attempt | Why it fails |
|---|---|
| B records that C is out before it saves without C | The snapshot precedes that record |
| C holds a lease, during which nothing is saved without it | C then knows only that cuts *may* have been saved. That is also true after every outage of C, in which B must recover |
| A membership view, so that a returning node needs both peers | It closes the variant in which A was down at the snapshot. In the other, the restored view has all three nodes, as after a crash of two at once |
| The agents or coordinators witness the watermark | The damage is done by `promote`, which runs when they are lost |

A safe protocol exists: never recover with one peer. No production write waits for that, so P5 is not the obstacle. It makes any restart during the outage of another standby stop the backup and the failover
until an operator runs `recover`, who has no more evidence than the nodes, except that they know whether they have restored a snapshot. The case needs two faulty standbys of three, and the remedy is that same knowledge, so the choice stands.

## KB9: an old disk after a switchover

[The argument](kb9-old-disk-after-a-switchover.md) leaves out the clients. One that has a token of the new timeline is refused by the old service, but a new process has no token, and the library has no connection to the backup.
A lease that only a switchover activates is in no earlier snapshot. A permanent lease turns a link outage into an outage of production, which P5 forbids.

## KB17: an idle clone with its original's identity

[The argument](kb17-clone-becomes-writer.md) says that the original sends nothing. That is true of its agent. Its service still answers, so the coordinators could connect to the service's address, and compare the run that answers
with the claimant's. That costs no production write, and would catch the tested case.

It was not built. It removes no cause: an original that its clients reach and the coordinators do not still looks like a host that has restarted. It would be one more test of identity, with a connector call, a route from
the coordinators to each service, and a new way to stall an election. The only complete protocol asks an operator at every start of an agent that has no live predecessor, which gives up unattended recovery.

## KB20: paused clocks

[The argument](kb20-paused-quorum.md) assumes that no reachable clock has the missing time. A resumed virtual machine normally has its wall clock stepped by NTP, and then one has. But a running reader, such as the monitor,
used its wall clock only until the first cut, so it kept the wrong age although a new `crosscut status` on the same host had the right one.

`AgeCalculator` now treats a forward step of over 1 s like its own start: the wall clock counts until the next cut. A wrong step therefore overstates the age for about one epoch, or for the rest of an outage, which rule 15 allows.
`ageIncludesASuspensionOfTheReadersOnceTheirWallClocksAreCorrected` fails without it. For an uncorrected clock, the argument holds.

## KB21: a lost write that nobody has seen

[The argument](kb21-age-after-an-unseen-loss.md) holds. A witness with a timeout of 5 ms keeps P5, and fails exactly when the host is cut off. Counting every unclean restart as a possible loss makes the age grow for ever after an ordinary one.

## KB22: an older image with its original's identity

[The argument](kb22-idle-image-diverged.md) holds. Waiting longer than 2 s only moves the limit. Not reporting until an operator asks would hide a real rollback behind a growing age, and no cut is saved either way.
The report is true of the only reachable copy, and the original withdraws it.

It did not if the image had stopped and had the same last marker, because only the journals told the two apart. The argument does not cover that: the break lists the tail that the image lacked, and the original has it.
A writer now withdraws a divergence if it has found all of those tails in its log, untrimmed. `sourceWithdrawsTheBreakOfAStoppedImageThatHadItsLastMarker` fails without that.

## KB61: a saved write is `UNPROVEN`

[The argument](kb61-seeded-write-unproven.md) is about expiry, and holds. A MAC shows that a service had a state, not that the state survived. A Merkle accumulator needs a witness that is updated after the token's export.
The last position of each connection would replace the fingerprints, and is unbounded too.

The test showed something else: the index in a manifest kept only the last 65,536 commits of an epoch, and an epoch lasts as long as an outage of the agent. That was a limit of the format. Earlier commits now go into frames of the kind `COMMITS`,
and the manifest lists their last positions, so a check reads one frame. A delta with fewer commits is unchanged. `provesEveryCommitOfALongEpoch` is now an ordinary test, and `ExpiredFingerprintScenarioTest` shows what remains.

## KB239: former standbys promote

[The argument](kb239-former-standbys-promote.md) holds for `promote`. It also said that preventing the second backup after a loss of the coordinators' directories needs a third region. But the agents know that the timeline has had epochs,
and new coordinators already wait for them. A coordinator without a binding now admits standbys without any topology only if no agent subscribed with an earlier epoch, or after the same confirmation as before.
Storing the backup id at the agents was rejected, because it needs a second rule for abandoning it.

`replacedCoordinatorsRefuseEmptyStandbys` fails without that. What remains is an operator who confirms without erasing, or who replaces the agents' directories too.
