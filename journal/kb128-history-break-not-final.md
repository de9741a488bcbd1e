# KB128: `HISTORY_BREAK` was not final

2027-01-08. Found by an independent test of the clients.

**Symptom.** Tokens from just after a reseed got `HISTORY_BREAK`, and a later wait confirmed them.

**Cause.** The standbys' topology had the break but not yet the new generation. A break that the writer withdraws had the same effect.

**Fix.** The verdict needs the generation or the promotion that follows the break. Until then the wait is pending, and names the source.

**Test.** `TokenRulesTest.breakGivesNoFinalVerdictThatALaterTopologyReverses` got `HISTORY_BREAK` without the fix. `breakRefusesEveryTokenFromBeforeTheReseeding` had required the early verdict, and now requires it after the reseed. The reproduction and its control pass unchanged.

**Cost.** While a source is `diverged`, a wait takes its whole timeout instead of failing at once.

**An independent test of the fix** reverted a database's disk. A wait for a lost write was `pending` and named `reseed`, and was `history_break` after it. `breakRefusesEveryTokenFromBeforeTheReseeding` is as strict as before: it still confirms none of those tokens, and requires the verdict once it is final.
