# Faults and the tests that catch them

2027-01-08.

## Problem

Each fault that was found in 1.0.0 needs a test that fails without its fix. Some tests were written after the fix, and had never been seen to fail.
A model that had written none of them removed fixes one at a time, and ran the tests.

In the last column, **reverted** means that it saw a listed test fail that way. **Mutant** means that `scripts/mutants` removes the fix for the seeded
simulation. **Not repeated** means that it read the test, and that only the author can have seen it fail.

## Lost writes and cuts that are not closed

| Fault | Tests | Evidence |
|---|---|---|
| A service restarts with another control directory | `CutRulesTest`, `ServerRulesTest`, `SourceHostTest` | Reverted; mutant |
| A clone, an older image or a second agent | `OneWriterScenarioTest`, `OneWriterTest` | Mutants |
| A snapshot with memory | `OneWriterScenarioTest.memorySnapshotIsABreak`, `OneWriterTest` | Reverted; mutant. The scenario passes if either the journal check or the stored tail remains |
| A rollback while two coordinators are down | `OneWriterScenarioTest` | Reverted |
| A process's token drops a write that a snapshot with memory has lost | `CausalContextTest`, `ClientEvidenceTest`, `ClonedServerTest` | Mutants |
| A clone continues a client's TCP stream, and a wait confirms its replies | `ClonedServerTest` | Not repeated |
| A copy of a cluster on the same host takes the original's control blocks | `ClonedServerTest` | Not repeated |
| A lost write that only a wait sees flags no cut | `WaitTest` | Not repeated |
| The agent of a failed source blocks a replacement host | `ReplacementHostScenarioTest` | Not repeated |
| A client's evidence is unused: the client is idle, the log is deleted, or a later break follows | `ClientEvidenceTest`, `ClientEvidenceScenarioTest`, `WaitTest` | Mutants |
| A wait confirms a write that a rollback has lost | `WaitTest`, `TokenRulesTest`, `ProofCheckerTest` | Mutants |
| A reboot without the agent's directory | `CutRulesTest` | Reverted; mutant |
| A flipped bit is taken for a torn tail | `FileDamageScenarioTest`, `RestartGateTest`, `LogDamageTest`, `MarkerJournalTest` | Reverted: the announced cut fell from 35 to 27, and Raft lost a command; mutant |
| Two agents swap their sources | `OneWriterScenarioTest`, `OneWriterTest` | Reverted |
| Writes behind the hole of a failed fsync | `LogPowerLossTest`, `SystemFileTest` | Reverted; mutant |

## A false age or listing

| Fault | Tests | Evidence |
|---|---|---|
| A standby's clock omits time | `ClockPauseScenarioTest`, `StatusBuilderTest` | Mutant |
| A source's blob is damaged or missing | `DamageTest`, `DamageScenarioTest`, `BlobFilesTest`, `ScrubberTest` | Mutant |
| Cuts whose every copy is destroyed are listed | `DamageTest`, `DamageScenarioTest` | Mutant |
| A restore to a time after the backup's end | `CutSelectorTest`, `OperatorCommandsTest` | Reverted |
| `ended_at` precedes a write; `promote`, `follow` and `restore` omit their caveats | `CutsCommandTest`, `OperatorCommandsTest` | Not repeated |

## Wrong results for clients

| Fault | Tests | Evidence |
|---|---|---|
| A token of an ended timeline is dropped | `CausalContextTest`, `AuditTest`; the example in `scripts/test-archive` | Reverted, for the library |
| An empty token is confirmed | `AuditTest` | Not repeated |
| An empty disk answers and takes writes | `AdmissionTest`, `SourceHostScenarioTest`, `SourceHostTest` | Reverted; mutant |
| A committed write is reported as not applied | `ResendTest` | Reverted |
| A refused write is applied after a later one | `ResendTest` | Reverted |

## The backup or production stops

| Fault | Tests | Evidence |
|---|---|---|
| A slow receiver fills a standby's queues | `SlowStandbyScenarioTest`, `TlsConnectionTest` | Reverted, for slow readers |
| Clients that read no replies | `UnreadRepliesTest`, `WaitRequestHandlerTest`, `RequestBudgetTest` | Reverted, for the wait endpoint |
| A forged epoch | `EpochAuthenticationTest`, `ForgedTokenTest`, `EpochKeyTest`, `StoredBackupTest` | Mutants |
| A damaged marker journal stops the service | `CutRulesTest`, `SourceHostTest` | Not repeated |
| A damaged small file stops its node | `FileDamageScenarioTest`, `RestartGateTest`, `SmallFileDamageTest` | Reverted: 7 of 9 files, and all 4 offsets in the Raft checkpoint. 1.0.0 tolerated a standby's `checkpoint`, and had no `synced` |
| A small file system stays full; compaction is late after an outage | `TightDiskScenarioTest` | Reverted: three fixes, which together fail all four cases |
| The last standby refuses a restore | `RestoreTest` | Not repeated |
| No spare after the control directory is deleted | `SourceHostTest` | Not repeated |
| Idle connections exhaust the file limit | `IdleConnectionsTest`, `ConnectionBudgetTest` | Not repeated |
| Abandoned uploads fill the link with inventories | `AbandonedUploadScenarioTest` | Reverted |
| Deleting a large object drops the backlog | `TrimmerTest` | Reverted |
| "No intact copy" in a race with compaction | `CutReaderTest` | Reverted |
| A port collision hangs the start-up training | `StartupTrainingTest` | Reverted |

## Slips of an operator

| Fault | Tests | Evidence |
|---|---|---|
| A retention in the wrong unit expires cuts | `ConfigFilesTest`, `RetentionTest`, `OperatorSlipScenarioTest`, `OperatorCommandsTest` | Mutant |
| The last closed cut expires; a break cannot be acknowledged | `OperatorSlipScenarioTest`, `OperatorCommandsTest` | Mutants |
| Test load in production; standbys that share a host | `ProductionGuardTest` | Not repeated |

## Libraries

| Fault | Tests | Evidence |
|---|---|---|
| An `Error` in a Raft checkpoint loses commands | `LibraryLimitsTest` | Reverted |
| A distant follower, large proposals and snapshots, skipped indexes | `LibraryLimitsTest` | Not repeated |
| A name lookup blocks, or loses the last address | `HostResolverTest`, `HostAddressesTest` | Reverted, both parts |
| Overlapping range deletes; writes stop without slowing | `StateWriterTest` | Reverted |
| An expired certificate keeps its connections | `TlsConnectionTest`, `StandbyHttpClientTest` | Reverted, for the nodes |
| `TcpInfo` reads a reused descriptor | `TcpInfoTest` | Reverted |

## Without a test

- The launcher's repetition of the training. Only the exit code that requests it is tested.
- An agent that has lost its `subscription` ignores an older topology. `FileDamageScenarioTest` passes without that rule.
- A loss window under 1 s beside a slow standby. The [bound is 1.5 s](test-changes.md#accepted).
- The age while DNS is slow, and the memory of a replay of many trims. Both are tested only through their mechanism.

## Found by the review

| Fault | State |
|---|---|
| After a power loss, a flipped bit passed for a torn tail if its entry had a sector of zeros | Fixed; `LogDamageTest` failed before |
| A stand-in's `history` outgrows the 4 KiB within which a byte is corrected | The stand-in now starts without it; `DamagedMetadataTest`, not repeated |
| A returning source lets cuts be saved before its report of a clone's writes is committed | Fixed later; see [unreported-breaks.md](unreported-breaks.md) |

Two certificate tests depend on speed: they must connect within the 8 or 15 s for which their certificate is valid. Both passed on two cores at a load average near 100.
