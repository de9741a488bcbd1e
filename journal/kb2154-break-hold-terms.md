# KB2154: a break erased the terms of a hold

**Found by** an independent tester of the archive, with `journal/repro/archive/break_erases_hold_terms.py`.

**Symptom.** A held cut became the last closed cut of a break. Its label and end were gone, and `cuts release` needed no `--before-end`.

**Cause.** `HoldClosedCut` removes the terms, because the hold for a break must not end by itself.

**Fix.** For a hold with terms, the leader places it again with the same label and end, and with `HoldTerms.UNLIMITED_DURATION_MS`. It then
only marks the break as handled. Such a hold never ends by itself, stays on the standbys, and has its Object Lock renewed.

A new field, or another effect of `HoldClosedCut`, was rejected: members of release 3.0.0 would compute other terms from the same log, and
a replay of an old log would change. They apply the two commands alike, and never reach the deadline.

**Tests.** `BreakHoldTermsTest`, and `ArchiveLockTest.holdForABreakIsRenewedAfterItsEnd`.

**Cost.** If the held cut is a substitute for the last closed one, a member of release 3.0.0 lets the archive take it over, and a newer one does
not. Releasing a scheduled hold on a last closed cut before its end now needs `--before-end`.
