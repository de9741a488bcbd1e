# KB2102: a diverged database committed what a rebuild aborted

**Found by** reading the [earlier fix](kb2362-late-commit-after-a-rebuild.md), and then shown on real processes.

**Symptom.** One database returned with an old disk, and kept serving. It committed its half of a transfer whose decision shard had lost its disk. The rebuild of that shard exited with 0, and its server aborted the other half.

**Cause.** The rebuild took every diverged database for one that has lost its commits. One with an old disk still commits, but ships nothing. The same assumption exempted the seeding that follows a break,
although `crosscut reseed` puts exactly those commits into a snapshot, where they have no transaction id.

**Fix.**

- Only a diverged source whose agent reports it as empty is exempt. Any other is awaited until it ships again, and is then fenced and scanned like the rest. After `--timeout` the command exits with 1, and names both ways forward.
- `AcceptRebuild` marks its break as `isRebuilt`. Only the seeding after such a break is known to hide no commit. After any other, a transfer without an outcome needs `--cut`, as after an ordinary seeding.
- A rebuilt prepare whose decision shard is empty is stored as fenced. Otherwise a client could commit it between the server's start and its snapshot, which the second rebuild would not see.

| Option | Verdict |
|---|---|
| Only fence the diverged database | It stops later commits, but a resolved prepare leaves no trace, so an earlier commit stays unknown |
| Count every seeding after a break | The second of two lost databases would need `--cut`, and lose its unsaved deltas |

**Tests.** `SourceRebuildTest.transferThatADivergedDatabaseMayHaveCommittedIsAbortedOnlyOnRequest` and `RebuiltTransferTest.commitIsRefusedIfTheDecisionShardIsLostToo` fail without the fix. `twoLostDatabasesAreRebuiltInTurn` is the control.

**Cost.** One optional field in a break. With open transfers, a rebuild waits until the operator has reseeded or emptied every other diverged database. A rebuild by an earlier release counts as an ordinary seeding.

**Limit.** An operator who empties a database for this command, and later reseeds it from its old disk, can still keep half of a transfer.
