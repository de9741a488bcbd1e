# KB2706: with `autosave=always`, a failed transaction committed its later writes

**Found by** an independent tester. After an error that the driver does not repair, such as that of `SET TRANSACTION`, the application's next write and its commit succeeded without the earlier writes.

**Cause.** The wrapper rolls a failed transaction back to read its position, and then lets it fail again. The driver's automatic savepoint undid that second error.

**Fix.** `DriverSession` turns `autosave` off for the wrapper's own statements. The leading statements of an application's script keep it.

**Test.** `TrackingDataSourceTest.transactionThatAutosaveDoesNotRepairStaysAborted`.

**Cost.** An error of the wrapper's own query now aborts such a transaction, as it does without `autosave`.
