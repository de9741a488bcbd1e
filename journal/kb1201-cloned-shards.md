# KB1201: shards from one image flagged every cut

**Found by** an independent tester of 8636c883. Two sources that were copied from one data directory share `system_identifier`, and so their stream id. Each got the other's positions, and the one with less WAL reported them as missing.

**Fix.** A position's history already named the run of a primary. It now names a replica's run too, and a source lists one more id for each run that its markers know (`StreamIds.computeRunStreamId`).
The leader routes a position by that id, and a wait asks only the source that claims it. The run uses microseconds: of 40 clones that start within a second, two share a millisecond in over half of all cases.

| Option | Why not |
|---|---|
| A stream id for each run | A position of an unknown run would reach no source, so lost commits of such a run would no longer flag a cut |
| An id that the agent stores in its role's settings | It writes to production's catalog, is cloned with the image, and is stale in open connections |
| Every clone extends to the position, or to the end of its WAL | Two busy clones extend each other without end |

A position that no clone claims goes to all of them as ambiguous. Each includes it if it can, and it counts as one untracked write. While a source is absent, an unclaimed position is deferred.

**Also found.** The markers' layout had changed since 8636c883 under the same version, and a replica's position from that release's wrapper was always missing. The new layout is version 2, and version 1 is read again.

**Tests.** `ClonedShardTest`, `FirstFormatTest`, three in `ClosureRoundsTest`, and one in `DependencyRulesTest`.

**Cost.** A field in `ExtendMarker`, 5 bytes in each marker for each replica's run, and 4 more bytes in a replica's position. Clones of a running server's memory share a run until one restarts.
