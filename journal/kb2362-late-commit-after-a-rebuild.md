# KB2362: a commit arrived after the rebuild had looked for it

**Found by** the [tester of the fix of KB2102](retest-recovery-and-archive.md).

**Symptom.** The decision shard lost its disk and a decision to commit, while the other database's service was down. The rebuild found no commit and exited with 0. The client then resent its commit to the other database, and the rebuilt one aborted its half.

**Cause.** The rebuild proved that the backup had every commit so far, but the client can deliver a lost decision at any later time. A stopped service is only the easiest way to delay it.

**Fix.** Before it reads the other databases' records, the rebuild sends `FENCE_PREPARE` for each open transfer.

- If the rebuilt server is the decision shard, every other shard durably marks its prepare. It then refuses the client's commit, and takes the outcome only from the decision shard. The client reports `UNAVAILABLE`, whose outcome is unknown.
- Otherwise the decision shard says whether it still has the decision. That can precede the restored marker, and the client can delete it later, which split the transfer in the same way.
- If a database does not answer, the command exits with 1. The directory has no identity yet, so no server starts from it.

| Option | Verdict |
|---|---|
| Require that status shows the other services as running | The resend can still follow the scan |
| Abort the prepares on the other shards | Irreversible: if the original host returns instead, its decision commits only one half. With three shards, it also races with the client |
| Refuse a client's commit for every prepare that is older than 3 s | It changes ordinary restarts, and a client would report success for a transfer that is then aborted |
| **Fence** | It decides nothing, and costs ordinary transfers nothing |

Only the last was built.

**The rest of KB2102.** A seeding of another database replaces its unshipped records, so a commit in them cannot be found. If an open transfer has no known outcome and there was such a seeding, the command exits with 2 and names its keys.
`--cut` accepts the abort, with a warning. To find the outcome, every shard would have to keep each commit's id until its cut is saved, without a bound while the backup is down.

**The rest of KB2101.** The origin has the newest epoch that the backup had of the source. If a later cut is saved, the agent treats the directory as an old disk: it reports the divergence, and neither reseeds nor confirms a takeover.

**Tests.** `RebuiltTransferTest`, and in `SourceRebuildTest`, `transferWhoseCommitASeedingMayHaveReplacedIsAbortedOnlyOnRequest` and `unusedEarlierRebuildIsNotTakenForTheNewestData`.

**The rebuilt server's own shards.** A [second reader](review-read-paths-s3-recovery.md) found that they were not fenced. A commit that reached one in the 3 s before the server's recovery was applied, and its decision shard on the same server aborted.
The rebuild now stores such a prepare as fenced. `RebuiltTransferTest.commitOfALostDecisionIsRefusedByAnotherShardOfTheRebuiltServer` failed before.

**Cost.** One request to each other shard for each open transfer, a flag in the stored prepare, and a field in the origin. The other databases must run this release.

**Limits, from reading.** A diverged database is not fenced, and its later commits count as lost, although one with an old disk can still serve. An outdated directory serves its old rows until the operator stops it.

**Rerun.** `rebuild_ignores_stopped_database.py` passes: the first rebuild exits with 1, and after the second both shards have the row.
