# Untracked writes (rule 22)

**Problem.** Six documented exceptions dropped a write's dependency without a trace: a bound in the client or in `DependencySet`, a missing key, an earlier
release, a connector without proofs, a seeded base, and a position whose fingerprint compaction had deleted. A standby took that last verdict, `UNKNOWN`, for a
pass (KB294). Because no cut said whether its check was complete, every other report of a loss had to flag every later cut, and had to guess when the loss happened.

**Decision.** Each dropped dependency is counted where it is dropped, and the count travels with the write.

| Stage | Record |
|---|---|
| Client | A mark in `DependencyFrame`. A handshake without `marksUntrackedWrites` marks every write |
| Stand-in | A count in the log block. A run without `countsUntrackedWrites` in `history` marks every record |
| Connector | `RecordSink.acceptUntrackedWrite`. A cursor without `reportsDependencies` marks every record |
| Delta | `DeltaManifest.untrackedWrites`. A manifest without it marks every record |
| Cut | `Watermark.untrackedCuts`, which adds the standbys' `UNKNOWN` verdicts. A watermark without it marks every cut |

At each stage the absence of the new field means untracked (rule 19). So the data, clients and connectors of 2.0.0 need no migration, and are never called tracked.

Only the options in bold were built.

| Question | Options | Reason |
|---|---|---|
| Where a cut's status is stored | Only the manifests; a file on each standby; **the watermark** | A manifest cannot hold a standby's verdict, and compaction deletes it. The watermark is already persisted with the saved cut, repaired, and carried through a promotion, and every reader has it |
| What the watermark has | The newest untracked cut; the tracked cuts; **the untracked cuts** | The first would flag the tracked cuts between a loss and the first untracked write. Two standbys can differ in a verdict, because one has compacted; a union of tracked cuts could then remove a flag |
| Its bound of 64 ranges | Merge the oldest; **fill the shortest gap** | The long gap before an incident's first untracked write has the last closed cut |
| A seeded base | Keep a proof for each connection in `dependencies`; **count one write** | That file merges the connections of a run, and can be damaged or incomplete. Its proofs are still checked. An exact file would need 4,096 entries and two writes of 200 KB for each trim, and its oldest proofs would be `UNKNOWN` anyway |
| A wrong MAC | Ignore it; **count the write** | A service cannot tell a forged proof from one of a lost key. The mark alone flags no cut |
| How a block says that it counts | A count in every block; **a field of its run** | An agent of 2.0.0 would read the count as damage, and report a divergence. It refuses the unknown field first |
| Nodes of 2.0.0 | Mix them, and mark their claims untracked; **refuse them** | Such a catalog node would store a watermark without the field, which marks all cuts |

**The run table (rule 23).** Every eighth delta listed the last 256 runs, and compaction could delete the last list. Now a delta lists all runs when its marker
has another run than its predecessor's, each manifest names that delta, and compaction copies the table into the base. An idle source no longer sends a list.
The table grows by 16 bytes for each start of a service.

**A wrong guess.** The first test of a seeded base expected an untracked cut and found none. The snapshot was of the flushed state, which was still at position 0,
so every write was in the first delta with its proofs. That result is right.

**Tests.** `UntrackedWriteScenarioTest`, `UntrackedWritesTest`, `WatermarkTest`, and the former expected failure of KB294 in `DependencyScenarioTest`.

An upgrade of real processes from 2.0.0 under about 60 writes a second failed no write. Each write counted until the client was replaced, and none afterwards. With the
stand-ins upgraded first, the old agents shipped nothing and reported no break, and the backup was `healthy` after their upgrade.
