# KB239: `promote` on a timeline's former standbys (partly open)

**Found by** the review of [KB111](kb111-timeline-backed-up-elsewhere.md), and shown on real processes.

**Symptom.** All three standbys were replaced at once, and the new ones saved further writes. With the former configuration, `promote` exited with 0 at the old standbys' last cut.

**No check in `promote` can fix it.** Compare two runs in which all nodes stop at the same moment. In the first, the primary region is destroyed. In the second, it
saves cuts on three empty standbys, and is then destroyed. In both, the old standbys restart at the same time, and `promote` runs with the former file. Every disk, clock and message
that they and the command can read is equal, so any protocol gives one result for both. The first run must be promoted, and the second must not. A new timeline or cluster id
for the new standbys changes none of these inputs. Asking the primary region helps only while it answers, and a limit on the cut's age refuses both runs.

**Fix.** The primary region prevents the second run. Each coordinator stores the backup id of the standbys to which it sends its timeline's topology (`BackupBinding`). Standbys of another
backup get no topology, and so save no cut. Status says to erase the former standbys and then to create a file, which one coordinator needs. `promote` also
[refuses a warm copy](kb262-copy-of-another-backup.md) of the new standbys.

**Test.** `ReplacedStandbysTest.timelineMovesToOtherStandbysOnlyOnceItsBackupIsAbandoned`. `emptyStandbysDoNotCallAPromotedWriteLost` now creates that file, and keeps its assertion.

**Cost.** After the loss of all three catalog standbys, the backup resumes only once an operator has created the file. Production is unaffected.

**Second fix.** A coordinator with an empty directory admitted any standbys. It now [asks the agents](unpreventable-cases.md#kb239-former-standbys-promote).

**Open.** Nothing checks that the former standbys were erased, and nothing knows of them if the agents' directories are replaced too. `PromotionSafetyTest.formerStandbysOfATimelineDoNotPromoteIt`
does that, and is expected to fail.

## A false refusal of a new cluster

The first version took any subscription with an epoch as evidence of a former backup. The agent of a new cluster has epochs too, if it reconnects to all coordinators before one of them has
admitted the standbys. All three then refused the standbys for good. One system test timed out at its start with that state of the agent, and 4 of 300 simulated starts with pauses and connection resets
reproduced it. Only an agent's first subscription to a coordinator's process counts now (`FirstStartScenarioTest`). If every coordinator that saw it restarts within that window, the refusal remains, and status names the remedy.
