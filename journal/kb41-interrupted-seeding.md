# KB41: a seeding started over whenever its agent ended

**Found by** the project's own records. An agent that restarted more often than a seeding takes never saved a cut.

**Cause.** The snapshot lasted only as long as the agent's process, so its successor had to start another generation.

**Fix.** Once the generation is committed, the agent persists the snapshot under the id that the topology records. The next elected writer reopens it and
encodes it again. A base's frames depend on its records alone, so it sends only those that two standbys lack. The stream count and the stream mapping
are persisted too, because they are part of the frames. If the snapshot is absent, has another position or cannot be read, the agent starts a new generation as before.

A stand-in deletes the snapshot of an ended agent when the files that only it keeps exceed the free space, when it starts on a full disk, or when it has no agent.

**Tests.** `InterruptedSeedingScenarioTest.seedingEndsAlthoughTheAgentRestartsEveryThreeSeconds` was the expected failure. That class also covers a power loss and a deleted
snapshot, `SnapshotTest` RocksDB, and `SnapshotSpaceTest` the deletions. The model's snapshot now stays in its directory; each still has a key of its own, so a base mixed from two fails the check.

**On real processes,** `bench` seeded 323 MB over 80 Mbit/s on an overloaded machine. With four kills of each active agent, the seeding took 65 s in one generation, and its
first cut restored without a violation. Two shorter runs, with four and eight kills, also kept their generation, but ended after 72 s without a cut.

**Cost.** One copy of the changed state stays on the source's disk while its agent is down. A successor reads and compresses the shipped records again, but no shipped blob.

**What remains.**
- An agent must run longer than that second reading takes.
- A connector without `persistSnapshot` and `reopenSnapshot` starts over.
- A cut needs the log after its snapshot. If the source has to drop it, only a new snapshot helps, unless production waits (P5).
- A cut needs every live object, so one that is damaged at the source stops the seeding ([source-damage.md](source-damage.md)).
