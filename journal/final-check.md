# The promise check of 3.0.0

A model that wrote none of the product listed the promises from the design and the manual, and checked them on real processes with [`scripts/fault-check`](../scripts/fault-check/README.md).
**No run lost a confirmed write, restored an unflagged cut that was not closed, or understated an age. One crash of an application was fixed (KB500), and one stop of the backup remains (KB501).** A second stall with small standbys is unexplained.

## The promises

| Promise | Judged by |
|---|---|
| P1: an announced or confirmed cut survives the region and one standby | The final cut is at least the newest that any status or wait named. No cut has a write that began after its announcement |
| P2: an unflagged cut is closed, and has whole transactions | Every predecessor of a restored write is restored, across reads, consumers and tokens. No element is unknown, duplicated or at another offset |
| P3: cuts advance, and never change or vanish | Status never goes back. Two restores of a cut have equal digests and content, also from other standbys, below the floor and from the archive |
| P4: the age is never too low | A restored cut has every write that was acknowledged before a status request, less its age |
| P5: no write waits for the backup | Writes complete while every backup process is paused for 5 s |
| A wait confirms only what is saved | Its cut has the token's writes. No token of a lost or dropped write is confirmed later |
| A loss flags the cuts that depend on it, and no earlier one | The last closed cut restores closed, and is not before the loss. No run without a loss has a flag |
| A rebuild loses no saved write, and lists the dependents | The record |
| A promotion serves exactly its cut; a planned one has every write; a rewind lists what it drops | Reading the promoted services, the record, and the next timeline's cuts |
| A partial restore is the selected part of the cut | The whole cut's dump |
| The archive and its key restore every archived cut and hold, or fail | Restores after all nodes' disks and keys were deleted, and with flipped replies |
| Object Lock keeps a held cut | Deleting every version that the store allows, overwriting the others, and `--archive-as-of` |
| A restored PostgreSQL is intact, and group offsets are not ahead of their effects | `pg_amcheck`, `pgbench`'s four sums, and the official clients without wrappers |

## Runs

All ran on one 32-core machine with an emulated round trip of 80 ms, and with up to about 300 writes a second. *Namespaces* is an earlier, separate checker that is not in the repository. It gives each host its own
network, clock and disk, and overlaps power losses and partitions. Confirmed waits include repeated ones.

On ef8e76b0, at load averages of 20 to 90. That commit precedes [the earlier key](connection-id-mac.md#sending-the-key-earlier).

| Scenario, seed | Writes | Confirmed waits | Restores | Result |
|---|---|---|---|---|
| `losses`, 11 | 71,197 | 5,134 | 15 | **`no_earlier_flag` failed once,** for two cuts; see below. All else passed, with 322 lost writes |
| `losses`, 12 | 60,214 | 4,648 | 15 | Passed, with 351 lost writes |
| Namespaces, 11 | 121,165 | 5,572 | 29 | All 54 checks passed, with no flag |
| `real_services`, 11 | 11,529 | 840 | 5 | Passed |
| `real_services --evict`, 12 | | | 1 | **Unfinished: no fresh cut for 180 s;** see below |
| `failover`, 11 | 28,142 | 2,227 | 12 | Passed: two promotions without one host, and two rewinds |
| `failover --evict`, 4 | | | 0 | **KB501** |
| `archive`, 11 | 15,090 | 1,303 | 17 | Passed |

Earlier, at load averages of 90 to 270:

| Scenario, seed | Commit | Writes | Confirmed waits | Restores | Result |
|---|---|---|---|---|---|
| `losses`, 1 | 3f675f8c | | | 0 | The script copied a disk that did not exist yet |
| `losses`, 1 | 3f675f8c | | | 15 | No violation until the verdict, which took quadratic time and was stopped |
| `losses`, 2 | 3f675f8c | 88,928 | 5,491 | 15 | Passed, with 316 lost writes |
| Namespaces | 3f675f8c | | | 19 | Invalid: `nft` was installed during the run, and 27 earlier partitions then took effect for good. Recovery and the promotion failed, and the other 49 checks passed |
| Namespaces | bfe01f19 | 64,492 | 793 | 9 | All 52 checks passed, with no flag |
| `real_services`, 1 | 3f675f8c | 82 | 8 | 0 | **KB500** |
| `real_services`, 1 | 14d405b0 | | | 0 | `pg_ctl start` returns before the replay ends, unlike the manual's example |
| `real_services`, 1 | bfe01f19 | 10,189 | 560 | 5 | Passed. The cuts had four different base backups, and three holds were below the floor |
| `real_services --evict`, 2 | bfe01f19 | 17,551 | 648 | 5 | Passed. PostgreSQL and S3 were evicted, and three holds came from the archive alone |
| `failover`, 1 | 3f675f8c | 21,503 | 1,707 | 9 | One wrong check: it expected `sealed` of a rewind |
| `failover`, 2 | 14d405b0 | 41,395 | 3,331 | 12 | Five promotions. One wrong check, twice: it took the next timeline's cuts in a standby's status for the ended one's. Both final cuts had every acknowledged write |
| `failover --evict`, 3 | bfe01f19 | | | 0 | **KB501** |
| `failover --evict`, 6 | bfe01f19 | 56,393 | 3,940 | 9 | Passed, with the follower killed after the eviction instead of before it. It rebuilt the evicted source |
| `archive`, 1 | 3f675f8c | 31,061 | 2,644 | 17 | Passed. Five holds restored from the 124 of 597 versions that stayed locked |
| `archive`, 2 | bfe01f19 | | | 1 | The script placed a hold while all standbys were starting |

**The checks can fail.** Each finished run falsifies its own record in six ways, and each was detected. A build with the mutants `rule-02-ignore-token`, `rule-15-age-from-later-time` and
`rule-19-wait-compares-only-epochs` failed `no_earlier_flag` twice. It then timed out before the content was checked.

## Findings

- **KB500, fixed.** A Python producer crashed its application if its first `flush` had two records. The wrapper read the cluster id inside the first delivery callback, and that nested call cleared the driver's thread state. The tests had sent one record at a time.
- **KB501, open.** With 100 MB standbys and a retention of 5 s, a killed follower's lease kept the standbys full for a minute. While the backlog drained, they requested a reseed with the cause `standbys full`.
  The source's 144 MB were mostly evicted, so its snapshot could never fit, and no cut was saved in the remaining 110 s. `DiskBudget.isBlockedByUnsavedData` considers neither a pending eviction nor the snapshot's size.
  Both runs with that order of faults had it; `run failover DIR --evict --seed 4` selects it. Only `EvictedSourceScenarioTest` runs the remedy of a higher limit.
- **Full standbys under PostgreSQL, not diagnosed.** The 200 MB standbys received a base backup of 40 MB about every 12 s, and had holds. After one lost its disk, all stayed full, and logged `cannot compact`.
  The floor still advanced and no reseed was logged, but in 180 s no cut was fresh while all nodes were ready. The limit may simply be too small. The run with seed 2 passed with the same one.
- **Two closed cuts were flagged,** 1675 and 1676, which were saved before a rollback. The alert named 1674 as the last intact cut, and `cuts list` showed 1675 as untracked, so rule 21 requires that.
  An imported token of an earlier, acknowledged loss is the probable cause of that mark. The check was stricter than the promise. The run with seed 12 accepted an untracked first flagged cut instead. No second reader has seen that change.
- `UNPROVEN` waits without a loss had imported tokens older than the retention in the one run that was examined (KB61). On real servers, they occurred in runs that killed a server.

## Not covered

- P4's second and P5's 5 ms: the machine was too busy, and only a stall of seconds would show. The age and closure are checked only in the restored cuts, to about 200 ms.
- Real replicas and their failovers, several agents for one source, the Java wrappers, lost writes of real servers, and their rebuild.
- Several replica groups, `FailoverClient`, `restore --time`, key rotation, damaged standbys, snapshots with memory, roles, and the peak's load.
- The send path ran only at this light load, with its bandwidth never exhausted.
