# KB1: damage after a power loss passed for a torn write

**Found by** the project's own records ([log-damage.md](log-damage.md#what-remains)). An independent test then zeroed the end of one standby's log
after a power loss: cut 82 was confirmed, and `promote` exited 0 with cut 77.

**Cause.** `synced` was written after each sync, but seldom synced itself. Beyond its durable position, zeros or truncation equal a torn write.

**Fix.**

- A stand-in's log and the marker journal sync `synced` before they acknowledge. It has two slots, so a torn update leaves the previous position.
- A standby counts as old after every reboot ([KB2](kb2-old-standby-disk-voted.md)), whatever its log shows. Restarted coordinators already consult the agents.

The second fsync was first applied to all logs. With 100 ms syncs the standbys' loss window was then 1.66 s in `TightDiskScenarioTest`, and with 400 ms syncs
a Raft group did not converge in `GroupMemberTest`. On those logs it proves nothing that the gate does not already assume, so they omit it.

**Tests.** Without the fix, `SyncedPositionTest.reportsAZeroedOrTruncatedLastEntryAfterAPowerLoss` opened the log silently, and
`OldStandbyDiskScenarioTest.logThatIsTruncatedAfterAPowerLossCountsAsOld` failed with "a promotion has dropped announced cut 49". The seeds now also truncate,
zero and overwrite the ends of logs (KB72).

**Rerun.** The case passes unchanged. Its control promotes after a reboot with a peer down, which now needs an operator. A copy that runs
`crosscut recover --without standby-0` in the control alone passes.

**Cost.** One more fsync for each batch of production writes, and for each marker. The file grows from 24 to 544 bytes, and stays readable in both directions.

| Append and sync of 1,000 bytes, three alternating runs, load average 69 | One fsync | Two |
|---|---|---|
| p50 in µs | 440, 568, 619 | 733, 950, 955 |

**An independent test of the fix.** A cluster of dffd5f36 was upgraded under load, 19 processes one at a time, and then had faults and a promotion. All 54 checks of its record passed.
By reading, the logs without the second fsync rely on the gate alone; after `crosscut recover`, an erased end of a standby's log is among the losses that the operator accepts, and may be unreported.
The changed script keeps its trigger and check. The `readBlob` case of `SourceFailureScenarioTest` allows cuts without a new blob for 4 s longer, which is correct, and then makes the old assertion.
The changes to `DurableImage` and `LogImage` remove no assertion. The part that was added to the rule 19 mutants survives 60 seeds alone, so it does not explain an early catch.
