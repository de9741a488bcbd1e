# KB103: a reverted edit kept a service from restarting

**Found by** independent tests of topology changes and of the operator's commands.

**Symptom.** After a stream was appended to the file and removed again, with no apply, the service refused to start. A new topic whose partition count was corrected left no
file that both the service and `topology apply` accepted.

**Cause.** The service stored `layout` and `routing` whenever it read the file.

**Fix.** Both files have only admitted streams, and are written directly before the admission (`ServedStreams`). At its start a service drops what an earlier build
stored beyond the served count (`DirectoryLayout.recover`).

**Tests.** `StreamEditTest.editThatWasNeverAppliedChangesNoFile` (fails on a changed `layout` without the fix), `storedStreamThatWasNeverServedIsDiscarded` for the
migration, and `newStreamWaitsUntilTheConfigurationMatchesTheTopology` for the partition count.

**Rerun.** Both cases and their controls pass. A directory in which dffd5f36 had stored a reverted edit starts with the original file.

**Cost.** None. A service without an `[[agent]]` still serves an appended stream at once, which makes it permanent.

**An independent test of the fix.** Reading the change found no fault. Reverted edits were not run again.
