# KB234: writes after `--discard-log-from` were reported as lost

**Found by** reading the code, and reproduced in a unit test.

**Symptom.** Once their segment was trimmed, the service answered that its log lacked writes which it had made after the discard. Such an answer is evidence of a loss, and flags cuts.

**Cause.** The archive of fingerprints runs ahead of the trim position, and the discard left it unchanged. The next run starts a file at the trim position, so a later file
of the discarded log was found first.

**Fix.** Before the log is truncated, the files after the trim position are deleted, and the others are cut at the log's new end.

**Test.** `DiscardedFingerprintsTest`.

**Cost.** The discard reads the whole archive. A directory whose log an earlier release has discarded keeps its stale files until they expire.
