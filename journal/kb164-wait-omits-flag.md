# KB164: a wait returned no flag for a flagged cut

2027-01-08. Found by an independent test of source losses.

**Symptom.** With a break that only a claim carried, `wait` said `flagged: false` for a cut that `restore` flagged.

**Cause.** `TokenRules` computed its own flags, from committed breaks only. So did `acknowledge`.

**Fix.** Every reader takes its flags from `Reading.createFlags`.

**Test.** `TokenRulesTest.uncommittedBreakDelaysTheWaitAndThenFlagsIt` got a plain `SAVED` without the fix. The reproduction and its control pass unchanged.

**Cost.** `acknowledge` fails while a break is uncommitted.

**An independent test of the fix** reverted a database's disk. Waits were flagged from the break until `acknowledge`, and `acknowledge` refused before the reseed with a remedy that worked. It found nothing.
