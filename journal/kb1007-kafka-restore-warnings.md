# A Kafka restore changed offsets and a setting without naming them (KB1007 to KB1009)

**Found by** reading the restore for whatever it does not reproduce. It promises group offsets and settings.

**Cause.** It moved a group's offset that was outside the restored log, and lowered `min.insync.replicas` to the number of replicas. Both are deliberate, and neither was printed.

**Fix.** Each is a warning. `RestoredContentTest` has both.

**Unchanged.** ACLs, quotas, share groups and producer ids are in no cut, so a restore cannot tell whether production had any. The timestamp type and the time of the filling abort records apply to nearly every restore,
and are in the reference. No promise covers these.
