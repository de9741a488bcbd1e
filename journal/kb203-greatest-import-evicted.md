# KB203: authentic imports displaced the greatest one

2027-01-08. Found by an independent test of the fix of [KB123](kb123-forged-import-unorders.md), which caused it.

**Symptom.** A process imported 1,100 authentic cookies and then a row's token, each into a scope, before its first request. Another scope's message got epoch 495, before the row's 505. dffd5f36 ordered it.
A process that had made a request did not show it in one run; its periodic check of proofs also presents the imports.

**Cause.** Beyond 1,023 unverified imports, the greatest was dropped.

**Fix.** The 7 greatest and the 1,016 least are kept. Without a forgery, the greatest covers all others.

**Test.** `ScopeImportTokenTest.greatestImportIsKeptBeyondTheLimit` lacked the import without the fix. On real processes the message now has its row's epoch.

**Cost.** None.

**What remains.** An import between 7 greater forged ones and 1,016 lesser ones orders only its own scope.

`ScopeImportTokenTest.importOrdersOtherScopesDespiteSevenForgedOnesInAFullContext` is its expected failure.

**Fixed on 2027-01-09.** Imports are now [verified at a limit](verify-imports-at-a-limit.md), or the new one is refused. `ImportLimitTest` shows both on stand-ins.
