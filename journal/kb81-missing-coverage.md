# KB81: coverage that was lost or never existed

**Found by** the project's own records. These verdicts come from reading the tests; none was changed.

| Gap | State |
|---|---|
| Emulated power loss reaches no reused segment | Open in `bench`, where the undo journal would copy every overwritten byte. `LogPowerLossTest.logWithReusedSegmentsKeepsEverySyncedEntryAndInventsNone` has that fault, also with torn writes |
| The simulator cannot copy a running process | Open. `MemorySnapshot` restores a disk and a control block, but not a process's heap |
| `WaitTest` closes the clients that saw the lost write | Right: its first phase must have no evidence. `ClientEvidenceTest` has clients that present it |
| `LifeCycleTest` did not check the digest of an unexpectedly successful restore | Closed: that restore must fail or have the held digest |
| The only clean range of 100,000 seeds had guided the fixes | [docs/design/simulation.md](what-the-checks-cover.md#simulation) reports a range that guided none |
