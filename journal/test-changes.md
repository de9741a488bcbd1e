# Tests that changed after a failure

## Problem

A test that its author changes after a failure needs a reader who did not write the change. A model that had written none of them read
the changes since 0e92fb3 to existing tests, workloads, mutants and the simulator's checks, as of 7eee2ec.

## Verdicts

| Change | Verdict | Now |
|---|---|---|
| 2a0a93a: `write_stall` skips a backlog's successors for one second | Weaker. A successor could wait for the backup for any time without being compared. The run that was analysed had passed, so the cause of the two failed runs was never shown | Reverted. `overlapping-faults.toml` can fail again; diagnose it from a failed run's history |
| 2a0a93a: `overlapping-faults.toml` has 150,000 merchants instead of 20,000 | The commit gives no reason. There is more to seed, and the hottest key gets 8.0% of the draws instead of 9.5%. It changed a workload after failures | Reverted |
| `GroupMemberTest` waits 60 s instead of 1 s for a leader with a full disk to stop | Weaker. The preallocated space lasts 7.4 s, so a leader that hung for 50 s passed | In each half second it must commit or stop, and it must stop within 10 s |
| 54c1e1c: the injected stall in `BenchTest` lasts 4 s instead of 10 s | Not weaker, but 4 s was [already missed](benchmark-runner.md) on two cores | 10 s again |
| 54c1e1c: a restore at 30 s instead of 40 s, with a power loss at 30 s | As strict: the runner applies the fault first | Kept |
| The simulator suspends no task once an outer deadline has passed | Accepted. Faults overran their phase. No limit or check changes, and only the remainder of an overdue task goes without preemption | Kept |
| Seed 80261: an accepted break covers a further loss in its generation | Accepted. The topology must still list as many breaks as there were losses, and a loss in a later generation needs a new acceptance | Kept |
| P1, the final restore and disk losses are checked for each group | As strict. The checker derives each share itself, and rechecks all groups whenever the restorable cuts or the topology change. The rules for gaps, holds and switchovers became stricter | Kept |
| A full group justifies a `STANDBYS_FULL` generation | New, and wider than needed: it then holds for every source until the run ends, like the other causes for one source | Kept. A needless reseed in another group would pass in such a run |

The other changes follow an API or add assertions.

## Failures of the complete suite

One run at a load average of 60 to 150 had four failures. The changes below have had no second reader.

| Test | Cause | Change |
|---|---|---|
| `AuditTest`: a revoked standby was accepted | **A product bug.** The wait client checked a certificate only in a full handshake. A retry had connected just before the revocation, and its pooled connection stayed trusted | Each content of the trust file gets its own HTTP client. The test now always connects first |
| `LifeCycleTest`: `verify` found no damage | Inferred from the code, because the logs were gone: the background scrub ran while the command's JVM started, and one node's repair showed the others their damage | A verification first postpones the scrub, and the next starts at once. Two further verifications must find nothing |
| `LifeCycleTest`: a restore succeeded without a good copy | Also inferred: the test deleted one segment on each node, but each repair adds a segment, and an open file stays readable | It empties and deletes all of them |
| `StoredBackupTest` | It gave two agents adjacent ports, and a spare takes the next port | It leaves gaps |

Two races were found by reading. `SecurityTest` took 10 cuts for one second, and `LocalClusterTest` took a stale cut as proof that
the link had drained. Both now also wait for the time itself.

## Second reading of the changes to the system tests

Another reader found the changes to `StoredBackupTest`, `SecurityTest` and `LocalClusterTest` as strict as before. Three reservations stand:

- In `LifeCycleTest`, the race with the scrub is inferred, not shown. The command `verify` no longer meets repairable damage there, and the digest of the
  restore that once succeeded unexpectedly was never checked.
- The `BenchTest` cases that now run alone were not shown to be wrong.
- `AuditTest` no longer asserts that a wait with a timeout of 0 can return `saved`, because confirmation now needs a fresh cut.

## Restoring the lost strictness

These changes answer the reservations above. A [second reader](#before-the-release) accepted them.

| Test | Change | Evidence |
|---|---|---|
| `LifeCycleTest`, damage | The command `verify` meets the damage again, and must report some on all three nodes. It runs in the test's JVM, so no JVM start precedes it | Passes |
| The race with the scrub | `StandbyFaultScenarioTest` shows that the background scrub repairs damage without any `verify` | The mechanism is shown. That it caused the old failure stays an inference |
| `LifeCycleTest`, no good copy | The original fault, one segment gone on each node, is back as a first step. That restore must fail clearly or give the held digest. The complete fault follows | Passes. An open file can make success right, so failure alone is not required in the first step |
| `BenchTest` | The two cases run beside the other forks again; the `exclusive` tag is gone | Both passed once at a load average of 24 to 40 on 32 cores. Their latency comparison [has failed](write-stall.md) at 180 |
| `AuditTest` | `wait --timeout 0s` must return `saved` again. It is repeated until it meets a fresh cut. Two further waits with a timeout of 0 and a known token age must be `saved` at the first attempt | Passes |
| `STANDBYS_FULL` in the simulation | A full group justifies a generation only for a source that it stores or receives, and only if it was full during the preceding generation | No seed needed the wider rule |

Each new scenario was also run with its fix removed.

| Seed | Scenario | Without the fix |
|---|---|---|
| 3123 | `FullStandbyScenarioTest.addedSpaceLeavesNoGapAfterAnUncommittedReseed` | A gap. A first version passed without the fix, because the log is also kept for `stranded`; it now sets a backlog limit |
| 47819 | `GroupScenarioTest.catalogRecoversALostFloorFromAnotherGroup` | The floor is 0 instead of 10 |
| 63977 | `GroupScenarioTest.addedAgentWaitsForTheConfigurationThatNamesItsGroup` | The agent exits |

Three expectations changed with the product. In `AuditTest` and `TokenRulesTest`, a late wait for a token of a final cut is [`unproven`](old-source-disks.md), not `saved`;
both now also require `saved` for a timely one, and `AuditTest` requires it for a new token with one standby down. `StandinClientTest` expects the [new handshake fields](standin-sessions.md).
The simulation became stricter in three ways: it checks `wait`; a rolled-back source excuses only writes on a later disk than the final cut's; and the old primary must refuse writes in the end.

## Slow forwarding after direct frames

A model that had not written it read the change to `pausesInsteadOfRetransmittingWhileAllForwardingIsSlow`. Verdict: accepted. The third standby is cut off from the
agents instead of killed, and the shared limit doubles because each frame is then forwarded twice. The assertions are unchanged, and still require a backlog. The old schedule has a
new test, which allows up to twice the link bytes while forwarding is slow, and in return requires a loss window under 600 ms.

## Segment reuse

A model that had not written e21b67c read it. `TrimmerTest.assertNothingRetained` now allows three spare files beside the one segment. Verdict: accepted.
It still requires exactly one segment and no other file, and three is the product's own limit.

The reading found one regression. Recovery compared the checkpoint with the file's size, so a state that is newer than a reused log was accepted, and stale
bytes became part of the log. `ReusedLogRecoveryTest` fails without the comparison with the end mark.

## Before the release

A model that had written none of them read every change to an existing test or check since 8da66fa. No existing workload changed.

| Change | Verdict |
|---|---|
| `LifeCycleTest` runs the command `verify`, and no longer asserts `intact` | As strict: `parseJson` requires exit code 0, which means intact. It also requires three nodes |
| `LifeCycleTest` without a good copy; `BenchTest` without its tag | Stricter. The old assertions remain |
| `AuditTest` and `TokenRulesTest` expect `unproven` | As strict. Both sides of the limit are tested to the nanosecond, and the product confirms less than before |
| `AuditTest` repeats `wait --timeout 0s` | Accepted. The repetition alone would pass a rarely working wait, but two single attempts must succeed too |
| The simulator's `STANDBYS_FULL`, lossless switchover and `wait` checks | Stricter. The `wait` check starts 2 s after a possible break, which is the documented assumption; it also does so after a mere process restart on such a source |
| The outside check treats `SESSION_EXPIRED` as an unknown outcome | As strict: the code is new, and documented so. Such a write still needs its predecessors |
| `pausesInsteadOfRetransmitting...` and its successor | Accepted as a change of the product. With a standby down and slow forwarding, the link may now carry twice the bytes, where the old test allowed no such increase |
| An emulated power loss no longer restores a renamed file's old name after a sync of that directory | Accepted. A real file system cannot do that. The new name is still lost without its own sync |
| `JournalingDisk` reports other links for every file | **Less coverage.** No emulated power loss reaches a reused segment, which is what production writes. `LogPowerLossTest` and the simulation do, and the [outside check](outside-check.md) adds real power loss |

The other changes follow an API or add assertions. The latency checks of P5 did not change.

That reader changed one check after a failure. In a rehearsal with a hold, `epoch_sequence_broken` reported the expired epochs between the held cut and the oldest
cut. It now starts at the oldest cut; `cut_vanished` already judges the epochs below. A new test has both cases, and another reader accepted the change.

## After the fixes for wrong answers

A model that had written none of them read every change since cffb1d6 to an existing test, checker, workload or mutant. No existing workload
changed, and no test file was deleted. [fault-tests.md](fault-tests.md) lists the new tests.

### Weaker, and restored

| Change | What it let pass | Now |
|---|---|---|
| `LogImage` skipped invalid bytes before a later segment | A hole that the product itself left counted as durable | Such a hole fails the run unless that disk had a flipped bit, a power loss or a failed fsync |
| `TokenChecker` ran every 200 ms | A wrong confirmation by a cut that no check met | Missing writes are checked on every confirmed reading again |
| `TrimmerTest`, `SegmentReuseTest` and `RecordLogTest` counted only segments | Any stray file in a log's directory | They exempt only `synced` |
| `TightDiskScenarioTest`: the outage case got 6.6 MB instead of 6 MB after a failure | Later compaction | 6 MB again. It passes, and fails without either of two fixes |

### Accepted

| Change | Verdict |
|---|---|
| `TightDiskScenarioTest`: 5 MB instead of 3.4 MB for the reserve | The test was wrong: 3.4 MB is below the documented three times the live data, and still fails. At 5 MB it fails without its fix |
| `SlowStandbyScenarioTest` allows a window of 1.5 s, not 1 s | **It records a miss of P4.** The windows are 1.13 and 1.16 s. The test proves bounded queues, not freshness; `slow-standbys.toml` keeps 1 s, and [misses it](slow-receivers.md) |
| `RecordLogTest`, `StrandedWritesTest` and `CutRulesTest` used damage for a tear or an old disk | Stricter. The old inputs are now damage, which `LogDamageTest` and a new assertion of `StrandedWritesTest` require |
| `RestoreTest` waits for a readable watermark, not for a dry run | As strict: a dry run now succeeds before the node has caught up |
| `CutSelectorTest`, `ConfigFilesTest`, `CausalContextTest`, `SnapshotTest`, `ObjectStoreTest` | They follow the product. Each input that left one case has its new result asserted: a refusal, a duration, or only whole blocks of an upload |
| `StatusBuilderTest` expects the greater age | Stricter, with the same tolerance |
| `TokenRulesTest` and `AuditTest` confirm tokens of a stale or final cut | They follow the product: proofs replace freshness. `WaitTest` and `TokenChecker` cover the rollback that the old rule was for |
| `LifeCycleTest` also deletes `placed-epoch` to cause a break | The old fault is no break any more. `SourceHostTest` and the seeded runs require that |
| `SimulatedOperator` treats a lease below the floor as a hold | As strict: the cut must stay restorable, and a floor that had passed it cannot be required to stop |
| `PromiseChecker` allows a lower retention | Only after the operator's command. An edited file allows nothing |
| `ForgedTokenTest` sends its old cases past the verification | As strict: that is a service of 1.0.0, and the assertions are unchanged |
| `SavedCuts` and `ExpectedSource` | Stricter: a lost journal no longer excuses a break or a cut that is not closed |
| `ModelService` may refuse an honest token | A new excuse, limited to forged epochs and those of a service that [lost its key](epoch-authentication.md) |
| `RestoreCheck` exempts cuts that are reported as lost | Each must need a destroyed frame, and be absent from a whole group. Reports are judged only at the end of a run, and get 1 s to settle |
| The edited mutants | Each has the same effect on the moved code |

### Restrictions of the seeded faults

Three restrictions were lifted for an experiment, with a few selected fault types.

| Restriction | Without it |
|---|---|
| No coordinator disk is lost beside an unrefused copy | 500 seeds passed. It stays, because the [limit](one-writer.md#what-remains) is real |
| No copy starts after a lost or damaged journal | 450 seeds passed |
| An image takes writes only once it is refused | 419 of 420 passed. In the other, the source was down, and the image wrote and stopped. The returning source flagged those cuts, but only after they were saved |
| One suspended catalog node in a run; one bit in a segment | Not tried. Both hide documented limits |
| A source is rolled back only if its old state lacks an announced marker | Not tried. `WaitTest` and one scenario cover the other rollbacks |
| No further loss in a group after damage to a file; no promotion after every copy of a frame is destroyed | Not tried. The checker cannot judge them. The final check of each standby, and `DamageTest`, cover a part |

### Changes by this reader

A [second reader](#after-the-new-layout) has checked them.

- Seed 42 never converged. `ModelService` remembered that its last write was refused, and an idle source got no further write. The check now reads the seal, so it also covers idle sources.
- The check for holes first excused only flipped bits, and failed seeds 623092, 626912 and 639346. In each, recovery took a torn entry
  for damage, because its unwritten bytes were zeros but for one bit. That is the safe verdict, so the check was wrong. It now also excuses
  a disk that may have torn a write, and is therefore still weaker than at cffb1d6, where no entry after a hole counted.
- `TokenChecker` allowed any exact token to be unproven. It now requires that a base can exist.
- `SourceHostScenarioTest` drew its damaged offset from the simulation's generator, and failed after an unrelated change. It has its own generator.
- `HostResolverTest` hung in its clean-up when it should have failed.

`UnreadRepliesTest` timed out once on two cores at a load average near 100. It passed 62 further runs, 23 of them on two cores. The cause is unknown.

### The outage case of `TightDiskScenarioTest`

A [second reader](#after-the-new-layout) has checked it. The case failed 7 of 10 seeds, because random clients set the sizes. In five, the live data and the
backlog exceeded the 4.5 MB at which a standby is full, and the backlog cannot expire on arrival. The other two met a
[brief `full` during a deletion](tight-disks.md#a-base-that-has-grown).

It now writes 48 keys at a fixed rate, and starts an outage of 26 s instead of 35 s when 150 cuts are stored. The limit and the check for
`full` are the same. It also requires that the cuts expire during the outage, because without the backlog estimate a compaction can still
finish before the whole backlog arrives: the check for `full` alone caught 3 of 6 seeds. It passes 40 of 40 seeds, and fails 10 of 10 without the estimate.

With their first parameters (KB76), one later run of this case and one of the reserve case at 3.4 MB still had a full standby. The three cases of
`expiresCutsWhenOnlyTwoStandbysAreFull` passed with random clients and 5.5 MB. The changed parameters remain.

### Changes with the storage fixes

A [second reader](#after-the-new-layout) has checked them.

- `expiresCutsWhenOnlyTwoStandbysAreFull` failed in 1 of 9 runs over three seeds, with a window of 2.8 s: its random clients wrote more in 30 s of retention than the small
  disks could store. It now writes at a fixed rate, with 6 MB instead of 5.5. The limit of 2 s is the same. Without a peer's request for the floor, the window is 8 and 14 s.
- The simulated disk tears [consecutive direct appends as one write](log-damage.md#wider-damage-after-a-power-loss).
- `LogImage` [ignores temporary files](log-damage.md#the-injectors-unfinished-segment).
- The tests that need a lost `identity` or `history` also delete its copy: `AuditTest`, `FileFuzzTest`, `SmallFileDamageTest`, `DamagedMetadataTest`.

### The deletion of a damaged frame

A [second reader](#after-the-new-layout) has checked it. The check for two durable copies took it for a second loss:
see [Expiry can delete a damaged frame](log-damage.md#expiry-can-delete-a-damaged-frame).

### Protocol Buffers

These changes follow [schemas.md](schemas.md), and a [second reader](#after-the-new-layout) has checked them.

- `FrameStoreTest.deletesOnlyExpiredDeltasAndAbandonedUploads` required 40 to 70% of the bytes to remain, which depended on where segments ended; larger entries
  gave 72%. It now requires the bytes from the first needed frame on, and at most one segment more: a range of 28% instead of 30.
- `DecoderFuzzTest` accepts any `IOException` from the codec, which now has two kinds of refusal, and fuzzes the stored types in their new and old encodings.
- `BinaryCodecTest` is rewritten for the new encoding. A message may now end after any optional field.

### Proofs without runs

These changes follow [write-proofs.md](write-proofs.md#the-first-design-which-confirmed-lost-writes), and a [second reader](#after-the-new-layout) has checked them.

- `TokenChecker` lets any token be unproven once a base can exist; before, only an exact one. It no longer excuses a break or a crash loop.
- `TokenRulesTest`, `ProofCheckerTest` and `CausalContextTest` lose the cases in which a run confirmed or replaced a proof. `rule-19-wait-trusts-run-id` now compares half a fingerprint.
- `WaitTest` closes the clients that saw the lost write, to keep a phase without evidence. The evidence then comes from an idle importer.
- `ClientEvidenceTest` presents proofs through a client, because the handshake has none.

## After the new layout

A model that had written none of them read the changes above that had no reader, and every change to an existing test, checker, fault injector
or mutant from 09e1d78d to ce28a00e. It skimmed renames and conversions to a new API. It also read the product changes of that range.

### Weaker, and restored

| Change | What it let pass | Now |
|---|---|---|
| `TokenChecker` let any token be unproven once a floor existed | A standby that finds no fingerprint after its first expiry passed 25 of 25 seeds | Only a proof at or before the cut of the newest base is excused. The seeds catch `rule-19-wait-unproven-after-compaction` |
| Simulated proofs had no MAC, except after an image without an agent | A service that takes every trimmed proof for a lost write passed 25 of 25 seeds | Proofs also keep their MACs until a loss or a clone is possible. The seeds catch `rule-12-trimmed-proof-is-evidence` |
| `DecoderFuzzTest` accepted any `IOException` | A decoder that stops its node like a failing disk | It accepts the codec's two refusals |
| `FileDamageScenarioTest` no longer required a deleted `identity` to return | A node that runs on the copy alone | It requires that again |

### Accepted

| Change | Verdict |
|---|---|
| The deletion of a damaged frame counts as one loss | As strict for intact frames. With a log that is trimmed to its end, the new scenario and seed 2 of `FILE_DAMAGE` fail P1 |
| The check for holes excuses a disk that has lost power | Wider than needed, because nothing need have been torn. Kept: the product reads past such a hole, and a frame in it still counts as lost |
| The seal, the fixed offset of the damaged marker, `HostResolverTest`, `IdleConnectionsTest` | As strict. The seeded faults still draw their offsets |
| `TightDiskScenarioTest` at a fixed rate | The outage case fails without the backlog estimate. With 6 MB, the case with the large leader fails without the peer's request, at 14.5 s |
| `WaitTest` | Stricter. The context that saw the write itself has moved to `ClientEvidenceTest` and `CausalContextTest` |
| `rule-19-damage-is-torn-tail` removes three conditions, not one | Easier to catch, but `LogDamageTest` fails without each one alone |
| Direct appends tear as one write | A device cannot tear them otherwise. Any subset of the sectors can still be missing |
| The tests that delete a file also delete its copy | As strict |
| `FrameStoreTest`, `BinaryCodecTest`, `StatusBuilderTest`, the cases with runs, the bench's bound | They follow the product, with limits that are as narrow |
| `WriteStallCheck`, `DiskLossFaults`, and `BenchTest` on saturated CPUs | Stricter. A run that compared no write used to pass without a notice |
| The bench's checks on several hosts | The same on one host. On several, an age may be too low by the clock error, and any one saturated host raises the stall limit to 250 ms |

### Faults in the product

| Fault | Test, and how it failed |
|---|---|
| A witness keyed its elections by the whole `Hello`, which has the release since eef11988. So the writer and an image with another installation each got a vote | `WriterRegistryTest`: neither process saw a competitor. No simulated process has another release |
| An idle client's check of proofs started the outage timer | `StandinClientTest`: a write failed after 0.5 s of a timeout of 1 s |
| That check counted as one of the application's pending requests | `StandinClientTest`: the last allowed request got `OVERLOADED` |

Two suspicions were wrong:

- The expected values in `release-1.0.0-values.txt` could share a mistake with the converter. So the jars of 1.0.0 encoded 500 random values of each
  of 18 stored types, with zeros, negative numbers and non-ASCII strings. Every component and every marker's hash was equal after decoding.
- One cluster of 1.0.0 was upgraded under load, with its stand-ins still running. Cuts resumed, and a reseed and `verify` worked. After the stand-ins'
  restart, a client of 1.0.0 wrote without an error, and a held cut of 1.0.0 had the same digest as before that restart.

Reading found nothing in the copies of small files, the log tail, the retry of a source or the invariants. A copy has every run, and loses only the trim position.

This reader also changed a test after a failure: `DecoderFuzzTest` loads the CBOR parser first, because its classes counted as 17.7 MB for an input
of one byte. The limit is the same.

### The second reading

Another model read that reader's changes, the bench's checks on several hosts, and every change to an existing test, checker or mutant from ce28a00e to 2b483eda.

| Change | Verdict |
|---|---|
| `LoadWorker` excused `UNAVAILABLE` in a workload with a `wipe` or `rollback` | **Weaker, and narrowed.** The wipe of a coordinator excused it for a whole run, as in `failovers-1.toml` and `BenchTest`. It is now excused only from a service's first disk loss on, but still for every service. The load's outage timeout is a year, so this hides no outage |
| `TokenChecker` | Stricter: it excuses a subset of the earlier cases |
| MACs until a loss is possible | Stricter. After a loss, the agents must still detect it without evidence |
| The codec's two refusals; the rewritten `identity` | Stricter |
| `DecoderFuzzTest` loads the parser first | As strict. The fuzzer already left out what a valid input allocates once |
| Restored keys are compared by 32 bits | Accepted. A record's header names one write, and only those two hashes are compared, so the number of writes does not matter. It invents no violation, and misses a wrong key with a probability of 2^-32. The history's index keeps 64 bits |
| Ages, quorum outages and lost times allow for the clock error | Accepted: without the margin, a clock could cause a violation. The margin has no limit, so read `clock_error_ms` |
| The order of positions is checked for each load host | The same on one host. On several, it misses an inversion between two hosts' writes |
| The history check's `source_break` phase | As strict without that phase, and stricter for confirmed waits. With it, the whole run loses the checks of markers and latency, and any gap excuses a missing confirmed write. So it needs a run of its own |
| The recorder scopes three of four payments, and waits up to 60 s | More confirmations to check. The other payments and the consumers keep the process's context |
| `EncodedTypes` and `ArchitectureTest` share their classes | As strict: only test classes are left out |

The first reading missed one fault in the retry of a source: [an unseal behind a failing call](connector-api.md#an-unseal-behind-a-failing-call).

Reading found no change of behaviour in e42710a7, 6f15d511, 00f61bbb and 347bf962, and no wrong answer in b7034103, 443b2b0f, eb9cd6a4, 40b20817 and ce28a00e.
Evidence needs a valid MAC and a log that lacks the proof, so a forged token flags nothing. A proof at the trim position keeps its block, and a reused segment
is detected after the read. Two weaknesses were reasoned, and not reproduced:

- A service compares a proof with a fingerprint whose checksum it has not verified. Damage to those bytes flags cuts needlessly.
- Waits with 16 invented proofs can evict a real one before the agent forwards it. That wait is still refused, but flags no cut.

## A report delivered after damage to its watermark

Seed 1157199 at deb2b155 failed with "rule 10: cut 15 was announced with its watermark on 1 disks". The checker was wrong.

| Time (ms) | Event |
|---|---|
| 3,829 | Standbys 0 and 2 have synced watermark 15. Both then report it to a reader, and a partition delays the report of standby 2 |
| 4,980 | Damage to the log tail of standby 2 destroys the entry with watermark 15 |
| 5,033 | Standby 2 has restarted, and persists watermark 14 with `needsBothPeers` |
| 5,106 | The old report arrives, and the reader confirms cut 15 |

No reader can tell this execution from one in which the damage follows the report's arrival. It is also safe: standby 2 answers no reader until it has
the watermark of standby 0. The checker already counted a lost disk's watermark as one copy, and a damaged frame too. It did not count a damaged watermark
once the node had appended a lower one.

`GroupImage` now counts the watermark that a disk had when it was damaged, but only while that disk has `needsBothPeers`. A node that misses the damage,
or clears the flag with a lower watermark, still fails the check. Reusing the rule for a lost disk was rejected, because it has no such condition.
`FileDamageScenarioTest` has the case, which failed with the same message before.

A related case was a fault in the product: [a report that precedes its sender's recovery](stale-reports.md).

### The second reading of two checker changes

These verdicts come from reading the code, by a reader who wrote neither change.

| Change | Verdict |
|---|---|
| 2ffab940: `GroupImage` counts a damaged disk's watermark while it needs both peers | **Weaker, and accepted.** The execution of seed 1157199 is safe, and the excuse is narrower than that for a lost disk. It is slightly wider than needed: it also holds after the node has taken one peer's state without the watermark. The check that a reading never goes back is unchanged. The new test does not cover the condition `needsBothPeers`, because its failing half overwrites the recorded watermark |
| c9a2ef21: `LoadWorker` excuses `UNAVAILABLE` only from a service's first disk loss on | **Stricter, and accepted.** The time is finite only if the schedule has a `wipe` or `rollback`, so it excuses a subset of the earlier cases. Nothing is excused before the load starts. The excuse still covers every service until the end of the run, and follows the schedule even if the fault was not applicable |

## A record that every disk has lost

Seed 1171743 failed with "rule 1: epoch 18 has the records ...". The checker was wrong: it compared a record with one that no disk had any more.

| Time (ms) | Event |
|---|---|
| 2,066 | Epoch 18 opens. A partition lets only the agent of `source-0` accept it, and one standby syncs the manifest with its record |
| About 2,200 | That standby and `source-0` lose their disks |
| 2,620 | All coordinators lose their disks |
| 5,897 | All agents have promised, and the highest epoch of all three standbys is 17. The new incarnation opens epoch 18 |

Every backup node then receives the same messages as in an execution in which the old leader never opened epoch 18, so no protocol can detect the first record.
No cut had it, and [the proof needs the agents' disks](coordinator-incarnations.md#at-the-agents).

`EpochRecordChecker` accepts a second record only if the first was in no marker journal when all coordinators lost their disks, and every standby that
synced it has lost its disk. The second record is then checked like any other. A source that loses its disk after the coordinators gets no excuse.
Excluding the schedule in the injector was rejected, because it would change other seeds and leave the recovery untested.

`CoordinatorLogLossScenarioTest` has the case, which failed with the same message before. A second case keeps that standby's disk and isolates it, and the check
still fails. That is a remaining limit of the product, listed in [open-work.md](open-work.md).

Second reading, without a run: accepted. The excuse needs both losses, a damaged journal counts as having the record, and the replacement is checked from then on.

## `BenchTest` runs alone again

This replaces the revert above. Beside the other forks, one of four runs counted 95 stalled writes. Load from those forks is the inferred cause; the run was not diagnosed.
No limit, workload or assertion changed. A second reader judged the latency check at least as sensitive, since saturated CPUs raise its limit to 250 ms. That reader
also noted two losses: a stall that appears only under contention is not excluded, and the class's other checks no longer run under contention.

## The narrowed excuses

A reader who had written none of them read the changes for KB70 to KB81, and those to the simulator in 3ab0336d. That reader ran `FileDamageScenarioTest`,
`WriteLatencyScenarioTest` and `InterruptedSeedingScenarioTest` on fe32e7c3, where they passed, and the reserve case of KB76. The rest is from reading.

| Change | Verdict |
|---|---|
| KB70, KB71: more faults | No check is weaker. An old seed number may now give another schedule |
| KB73: a hole needs a damaged byte | Stricter, also after 7587817f: damage to an entry that was already scanned does start a hole. One damaged byte still excuses a hole of any length |
| KB74: lost copies and watermarks | Stricter, and a test makes each new condition fail |
| KB75 | Stricter, and the two kept excuses are justified. No test makes the new checks of `LostCopyFaults` and `BreakChecker` fail. The first exempts every cut up to the last repair in any group. The second accepts a copy's cut that expired without ever being held |
| KB76 | Accepted: the first limits are below the documented size. The restored outage case has a fixed rate, and no longer forbids `full`. The reserve case is now an [expected failure](kb76-tight-disk-parameters.md) |
| KB77, KB81 | No test changed. Without a majority of coordinators, cuts may pause, so `after_rejoin` is right. The failures with two queue servers stay unexplained |
| KB78 | New and deterministic. Its second case shows that it can fail |
| KB79 and `WorkloadTest` | Stricter, and the four earlier cases remain. The margin of 10 s depends on timing, but `BenchTest` has no disk fault of a service |
| KB80 and `VerdictTest.addBreakPhase` | Stricter. The old phase followed the gap that it excused, and a new case requires a violation for that order. The margin of 2 s for flags could fail a run on an overloaded machine |
| The observer skips the status `unknown` | **Slightly weaker.** That line ended the observer. Now nothing reports it, even in a phase without faults |
| 3ab0336d: the model stores its snapshot | As strict. Each snapshot still has its own index, and a base must equal exactly one. The model writes one atomic file, so it cannot show a missing sync of the real store's links |
| `SavedCuts`, rule 20 | **Not corrected.** Any earlier break of the source passes, even an acknowledged one. The exemption for 8 epochs does not require that the lost write is in a compacted base, as the [guarantees](../docs/design/guarantees.md#dependencies-of-a-write) do |

CI runs fixed seeds in simulated time, so load cannot fail the simulator's new checks.

### Changed copies of the reproductions

| Change | Verdict |
|---|---|
| `--accept-flagged` for KB11, KB12, KB19 and KB112; `--accept-timeline-loss` for KB4 and KB129 | Trigger and check remain |
| KB10, KB13, KB15, KB16, KB24, KB50 and KB164 with the earlier client library | Valid: the copy requires that no cut is flagged before the trigger. A pass with today's library shows nothing. KB15 is stricter, since it checks every held cut |
| KB165 with today's library | **Inconclusive.** The message's own proof can flag the cut although the bug exists |
| KB122 | The exit code has the same weakness. Only the break that `restore` [named](kb122-link-outage-evidence.md) shows the fix |
| KB32 and KB162 create the takeover file | The checks remain. KB32 now shows a takeover with an operator, where the original required one without. KB162 needs the earlier library too, and does not require an unflagged start |
| KB3 starts the third standby if `retention lower` is refused | Accepted. If the command succeeds, the original schedule runs, and the held cut must restore in both cases |
| KB46 reads the catalog leader from the logs | Accepted. Nothing confirms that this node still leads during the restore |
| The controls of KB1 and KB2 run `recover` | The triggers are unchanged. These controls did not run, and a refused promotion passes. So a pass need not show that the damage was detected |

## Rules 21 and 22

A model that wrote neither the product's changes nor these tests read them. It did write the [oracle](flag-oracle.md), which now runs in every scenario and
checks each cut, so several assertions below are backed by a stricter check than before.

| Change | Verdict |
|---|---|
| An alert instead of a break where no tracked write depends on the loss: `OneWriterTest`, `WaitTest`, `ClientEvidenceScenarioTest`, `CloneIsolationScenarioTest`, `LinkOutageEvidenceScenarioTest`, `ProvenLossScenarioTest`, `UnreportedBreakScenarioTest`, `OldSourceDiskScenarioTest` | As strict, apart from the intended change. Each keeps its check of closure, or asserts the alert and the absence of a flag |
| A copy's last closed cut is within 5 cuts of its first write, on either side (KB162, and the former writer) | Accepted. The assertion alone would allow five unclosed cuts, but the oracle rejects the first |
| `KnownLossesTest`, `LostWritesReportsTest` | Deleted with their classes. `SourceLossesTest` has the waivers, repetition and bounds. Nothing tests that evicted proofs cause no further change |
| `UnprovenWaitScenarioTest` (KB275) | The forwarding that it tested is gone. The new case is stricter about false reports. An unproven wait for a lost write now raises nothing |
| `DamagedFingerprintTest`, `waitDecidesAProofWhoseFingerprintTheServiceHasLost` | **Weaker.** A proof that only reaches a service without its fingerprint reports no loss. A dependent write is still checked, or counted as untracked |
| `secondIncidentFlagsOnlyItsOwnCuts` with the agent down, and KB271's case | **Weaker.** Both now send dependencies. With untracked writes, the alert flags earlier cuts, and no test covers that |
| `replacementFromAnExpiredImageHoldsTheConfirmedWrites` | **Slightly weaker.** It allows a second hold, which costs a copy of the data |
| `alertOfAnImageWithoutWritesEndsWithItsComparison` | **Slightly weaker.** It checked every 50 ms that readers only pause, and now checks the end state. In between, an idle image can flag untracked cuts |
| KB257's case in `IdleCloneTest` | Accepted: the clone still writes that record, and `ContentFlagScenarioTest` shows that such a record flags nothing |
| `OperatorCommandsTest` awaits the hold after the reseed | Accepted: until then that cut is the newest, which never expires |
| `CommitIndexTest`, `DependencySetTest` | Stricter |
| `AdmissionTest`'s case for an agent of protocol 3 | Deleted with that code |
| `TokenRulesTest`, `GenerationControllerTest`, `UnusualManifestTest` | As strict or stricter. Each tests both sides of its new boundary |
| `ReplacedStandbysTest` (KB297, KB300) | Accepted. Two cases now wait until the topology has the decision, so they do not cover a loss of all standbys right after it. KB300's case gains the dependent write that a flag now needs |
| `failingBlobReadBlocksEveryCutWithANewBlobUntilItSucceeds` waits for a committed blob | Accepted: an abandoned upload blocks no cut, and the assertions are unchanged |
| `CommittedStreamsTest`'s case for standbys without a topology | Deleted with the code for protocol 3 |
