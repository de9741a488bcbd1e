# KB199: a connector's empty promoted source was backed up

**Found by** an independent test of the fix of [KB25](kb25-empty-promoted-directory.md).

**Symptom.** A promoted source without `TopologyBinding` had lost its data before its agent first ran. Its empty state was saved in unflagged cuts.

**Cause.** Only that interface compared a source with its promotion.

**Fix.** An agent without a marker reads the first record of a snapshot (`PromotedDataCheck`). If there is none, the source is `diverged`, also if it takes writes afterwards.
`promote` writes `promoted_empty` for such a source that had no data in the final cut, which turns the check off.

**Tests.** `CommittedStreamsTest.emptyPromotedSourceWithoutTopologyBindingGetsNoMarker`, which was an expected failure. On real processes, `ExternalConnectorTest` empties
one promoted source, and backs up another that was empty all along.

**Cost.** One more snapshot at the agent's first start. A source is wrongly `diverged`, until `reseed` and `acknowledge`, if production deletes all its data before that start, or if it was
empty and its file lacks the key.

**What remains.** A source that has lost the promoted data and has other data when its agent first runs (`promotedSourceWithOtherDataAndWithoutTopologyBindingGetsNoMarker`). Such a
connector shows only its present state, and positions that need not be related to the old timeline's. Its service need not run during `promote`, so that command can record none. Take two
executions with a trimmed log: in one the promoted rows are deleted and row X is written, and in the other X is written to an empty disk. Every call can return the same in both. So the backup
must accept both, or flag every promotion of such a connector. Only the connector can tell them apart, which is what `TopologyBinding` is for.

**Fixed on 2027-01-10.** What the connector cannot tell, an operator states. A promoted source with data and without `TopologyBinding` gets no marker until `crosscut adopt` has created a file in its agent's directory,
and status names that command. `reseed` and `acknowledge` would have needed no new command, but flag the cuts of every such promotion. A configuration key would be copied to other hosts and later promotions.
The cost is one step in each failover of such a connector, during which no cut is saved. `promotedSourceWithOtherDataAndWithoutTopologyBindingGetsNoMarker` passes, and `ExternalConnectorTest` runs the command.
