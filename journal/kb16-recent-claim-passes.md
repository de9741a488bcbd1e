# KB16: readers missed a known break for 3 s

2027-01-08. Found by the project's own records, and shown on real processes by an independent test.

**Symptom.** `restore` returned an unclosed cut as unflagged, and flagged it 4 s later without new evidence.

**Cause.** Standbys withheld the break of a claim until it was overdue, to avoid false flags for idle images. They never passed on the renewal of an acknowledged break.

**Fix.** They report it at once as *pending*, renewals included. `CatalogClient.readRestorableCuts` and waits pause until it is resolved or overdue. `status`, which must not block, shows the flag.

**Test.** `UnreportedBreakScenarioTest.claimIsPendingForEveryReaderUntilItIsOverdue` found no flag without the fix. `imageWithoutWritesOnlyDelaysReaders` guards against false flags. The reproduction and its control pass unchanged.

**Cost.** Readers pause for up to 4 s for each read while an old disk or an image starts, and `status` can show a flag for that long. `MissingCuts` and `StorageReport` have a new field, which older nodes skip.

**An independent test of the fix** read the change, and found no reader that computes its own flags. In an upgrade from dffd5f36, a payment was confirmed unflagged and `status` became `healthy` after each of 12 restarts. It did not try the pending interval on real processes. `StatusBuilderTest` and `TokenChecker` changed only constructor calls, and are as strict as before.

**Rerun on 794c9a23.** The case passes in a copy with `--accept-flagged` and dffd5f36's client library for the payment. Today's library [sends a proof](kb11-write-dependencies.md), which flags the cuts before the trigger.
