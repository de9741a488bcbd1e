# Restarting a Raft member on an old or empty disk

## Problem

Raft assumes that a disk never forgets. Let leader A and follower B commit entry x while C lags. If A dies
and B returns on an old disk, B elects C, and x is gone: an epoch number gets a second record. Yet intact nodes
must recover unaided when all three restart, and when one restarts while another is dead.

## What cannot be done

Suppose C heard nothing from A or B since B's disk was copied, and A is dead. Then "B is intact and nothing was
committed" and "B was rolled back and x is lost" look the same to B and C. The first must recover and the second
must wait, so no gate inside the group satisfies both. A and B cannot tell C before each commit either, because
they must commit while C is down. Every design leaves this case; the aim is to leave only this case.

## Options

1. **Always wait for both peers.** Safe, but one restart while another member is dead never recovers.
2. **Rejoin as a learner through membership changes.** It needs a leader, so it cannot serve the first boot or
   two lost disks, and an old disk does not know that it should ask.
3. **Refuse all votes until caught up.** Two empty members and one intact member deadlock: catching up needs
   a leader, and a leader needs a vote.
4. **Vote on the peers' behalf** (chosen). Only this one was built.

## The gate

Before MicroRaft starts, the member collects a report (term, last log position) from each peer. A report counts
only if it names the member's new random incarnation, which proves that it postdates the restart. Then:

- It joins in the highest reported term, with that term's vote marked as used.
- Until its own log reaches each reported position, it supports no candidate below that position, itself included.

**With both reports this is safe for any content of the one disk.** A forgotten vote went to a peer, whose term is
at least that vote's, so the member neither votes twice nor acknowledges a deposed leader. A forgotten
acknowledgement was for an entry in the leader's log, so a candidate that passes both reported positions has
passed Raft's log comparison with a member that holds the entry. This also covers the leader's stale match
index: it may count a forgotten acknowledgement, but that entry is in its own report. The first boot needs no
special case: all reports are empty.

**With one report** after one second, the member goes on only if its disk is not known to be stale. An empty disk is
always stale, and stays so across restarts until it has caught up. An old disk is exposed by its high-water mark:
a count of its flushes, which each message carries and each peer stores. The log position would not do as a mark,
since an intact log can move back when it is truncated. An incarnation counter would miss a copy made during the
same run. Followers exchange reports every 100 ms and store marks within a second, so that much rollback can
go unseen by a peer.

## The remaining case

The group cannot see it, but the agents can. `MemberStatus.electedAfterRestart` tells a leader that it or its
voter has applied no new command since starting. Such a leader consults every agent before it opens an epoch; see
[coordinator-incarnations.md](coordinator-incarnations.md). An ordinary failover skips that, so a dead agent does not
block one.

Waiting for a dead agent delays no cut, since every cut needs that agent. Known limits:

- If an agent reaches neither that leader nor [a standby](kb39-unreachable-leader.md), epochs wait until it does.
- A stale member always needs both peers. The design would also allow a leader elected without it; that only
  matters while its link to the other follower is down.

## Evidence

    mvn -pl coordinator -am test -Dtest=FailoverTest -Dcrosscut.seeds=1000
    mvn -pl consensus -am test -Dtest=GroupMemberTest -Dcrosscut.seeds=5000

The first gave 18,234 failovers (kill, pause, one-way partitions, power loss, old and empty disks) with no
duplicated, skipped or conflicting epoch. The second overlaps faults on all members, with one disk wiped at any
time, and checks that committed lists never conflict and that the group converges: no failure in 5,000 seeds.
One seed has 90 fault and repair steps and costs about 65 ms of CPU.

Each part was removed by hand, and the suite failed:

| Removed | Caught by |
|---|---|
| Waiting for both peers, and the position check | Three cases of `RestartGateTest`, and the overlapping faults: a committed command is lost |
| The position check | Two cases of `RestartGateTest`, and the overlapping faults |
| The high-water mark | `highWaterMarkExposesAnOldDiskAfterThePeerRestarts` |
| The used vote | `emptyMemberCannotVoteInATermThatAPeerReports` |
| The reset of the match index | `leaderRefillsAWipedFollowerWithoutAnElection` |
| Asking the agents | Two cases of `CoordinatorTest`: one epoch has two contents |

Two of these mutants survived at first. Without the match index reset, the follower still recovered at the next
snapshot, inside the test's timeout. Without the used vote, no random schedule produced two leaders in a term, so
its test inspects the stored vote instead.
