# KB300: a late flag does not reach empty standbys

**Found by** an independent test of the operator's procedures.

**Symptom.** A clone's agent flagged the final cut after its promotion. A separate backup of the new timeline had unclosed cuts without a flag, even after a repeated `promote --accept-flagged`.

**Cause.** Only the old standbys store such a flag, and `promote` wrote its configuration once.

**Fix.** A repeated `promote` inserts `inherited_break` into a file that has none, and preserves the other lines.

**Test.** `PromotedConfigTest`.

**Cost.** A repeated `promote` also restores a key that an operator has removed.

**The rest.** Under [rule 21](flags-from-content.md), a tracked write's break is in the topology before its cut is saved. A late alert flags only untracked writes, and only the old
standbys had both. They now report the resulting break like an [acknowledgement](kb297-replaced-standbys-reopen-breaks.md). Copying the alert instead would also need the untracked cuts of
every ended timeline. `ReplacedStandbysTest.flagThatFollowsAPromotionSurvivesTheReplacementOfAllStandbys` tests it.

**What remains.** A separate backup has no connection to the old standbys, so only a repeated `promote` before its start transfers such a flag.
