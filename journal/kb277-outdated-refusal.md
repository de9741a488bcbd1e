# KB277: status advised erasing the standbys of a working backup

**Found by** an independent test of [KB239](kb239-former-standbys-promote.md), on real processes.

**Symptom.** After a refused move, two former standbys returned and saved cuts. Status kept the refusal and its remedy until the third returned too.

**Cause.** `BackupBinding` ended the refusal separately for each node name.

**Fix.** A beacon of the bound backup ends it.

**Test.** `ReplacedStandbysTest.refusalEndsWhenTwoFormerStandbysReturn`, whose last condition stays false without the fix.

**Cost.** None.
