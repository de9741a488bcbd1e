# KB239: `promote` on a timeline's former standbys (open)

**Found by** the review of [KB111](kb111-timeline-backed-up-elsewhere.md), and shown on real processes.

**Symptom.** All three standbys were replaced at once, and the new ones saved further writes. With the former configuration, `promote` exited with 0 at the old standbys' last cut.

**Why it stays open.** The old standbys were down during the move. They and the command have the same bytes and messages as after a loss of the primary at that time, in which
the promotion must succeed. A protocol can only refuse the move until the old standbys have recorded it. That leaves production without a backup after a loss of the standby
region, unless an operator overrides the refusal, which restores the bug. Such a refusal was not built.

**Test.** `PromotionSafetyTest.formerStandbysOfATimelineDoNotPromoteIt`, which is expected to fail.
