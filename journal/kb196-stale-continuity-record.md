# KB196: a stale continuity record proved an old directory

**Found by** an independent test of the fix of [KB2](kb2-old-standby-disk-voted.md). Without a reboot, a standby with an old directory voted with its stale peer.

| Trigger | Cause | On real processes | Fix |
|---|---|---|---|
| The node moves to a copy of its directory, and that edit is reverted | The record was named by the path, so the old one stayed valid | `promote` exited 0 without a confirmed row in 2 of 2 runs | It is named by cluster, node and address |
| Root ran the node first, and the directory is later restored | The service user could read the record, but not update it | The same in 1 of 1 | Only a writable record proves. Otherwise the token is deleted |
| A restored directory waits for its peer, and the process restarts | The node stores data meanwhile, so its log passed the recorded end | It confirmed cuts without that peer in 2 of 4 runs; none lost a row | A failed comparison empties the record |

Each control passed.

**Tests.** `ContinuityScenarioTest` and two cases of `ContinuityRecordTest` took the old directory for current without the fix.

**Rerun.** `promote` now refuses in all three cases, one run each.

**Cost.** A standby needs both peers at its first start after a change of its address, or after a start with another directory.
