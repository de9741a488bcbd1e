# KB300: a late flag does not reach empty standbys (partly fixed)

**Found by** an independent test of the operator's procedures.

**Symptom.** A clone's agent flagged the final cut after its promotion. A separate backup of the new timeline had unclosed cuts without a flag, even after a repeated `promote --accept-flagged`.

**Cause.** Only the old standbys store such a flag, and `promote` wrote its configuration once.

**Fix.** A repeated `promote` inserts `inherited_break` into a file that has none, and preserves the other lines.

**Test.** `PromotedConfigTest`.

**Cost.** A repeated `promote` also restores a key that an operator has removed.

**Open.** Without that command, or once the new coordinators have started the timeline, nothing transfers the flag.
`ReplacedStandbysTest.flagThatFollowsAPromotionSurvivesTheReplacementOfAllStandbys` is expected to fail: a clone takes a write before the promotion, and its agent starts after it.
No fix was built. A separate backup has no connection to the
old standbys, and a continued one would need a message by which standbys report a break to the coordinators.
