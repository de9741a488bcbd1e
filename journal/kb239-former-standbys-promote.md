# KB239: `promote` on a timeline's former standbys (open)

**Found by** the review of [KB111](kb111-timeline-backed-up-elsewhere.md), and shown on real processes.

**Symptom.** All three standbys were replaced at once, and the new ones saved further writes. With the former configuration, `promote` exited with 0 at the old standbys' last cut.

**No check in `promote` can fix it.** Compare two runs in which all nodes stop at the same moment. In the first, the primary region is destroyed. In the second, it
saves cuts on three empty standbys, and is then destroyed. In both, the old standbys restart at the same time, and `promote` runs with the former file. Every disk, clock and message
that they and the command can read is equal, so any protocol gives one result for both. The first run must be promoted, and the second must not. A new timeline or cluster id
for the new standbys changes none of these inputs. Asking the primary region helps only while it answers, and a limit on the cut's age refuses both runs.

**Designs that would work.** Each makes the second run impossible or distinguishable, before the new standbys announce their first cut. Neither was built.

| Design | Protocol | Cost |
|---|---|---|
| Retirement | Coordinators and sources persist the group id of their catalog log. They accept another one only after the former catalog has committed a retirement, and two of its stores have that. A retired catalog refuses the fence | After a loss of the standby region, production has no backup. An override is safe only if the old disks are really gone |
| Witness | A register in a third region holds each timeline's catalog group id. A new catalog and `promote` both update it by compare-and-set | A third region, without which no failover succeeds |

Retirement needs a new catalog command, which all members must understand before it is logged, stored state on coordinators and sources, and two operator commands.

**Test.** `PromotionSafetyTest.formerStandbysOfATimelineDoNotPromoteIt`, which is expected to fail.
