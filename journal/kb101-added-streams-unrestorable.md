# KB101: adding streams made saved cuts unrestorable

**Found by** independent tests of failover and of topology changes.

**Symptom.** One apply added `db/added/2` on a new host and `db/added/3` on an old one. The cut before the change was listed, but `restore` exited with 2,
and `promote` could not finish. A new topic across hosts could restore with too few partitions in the same way.

**Cause.** A marker had one position for each stream that was admitted when it was placed, also if it ended an earlier epoch. The restore took each source's
stream count from its manifest, and so combined two versions of the topology.

**Fix.**
- The agent cuts each marker down to the streams of its own epoch (`SourceAdapter`).
- A restore takes its streams from the topology (`CutReader.planSources`), which also repairs stored cuts.
- A service without an `[[agent]]` can have records in a stream before its first epoch. `StreamUsage` finds those, because the stream's hash chain then differs from
  a chain of markers alone. Such a cut restores with all streams and sources of the change that added the stream, which is a valid configuration. Always doing
  that would have been simpler, but would give ordinary stored cuts hosts that they never had.

**Tests.** `AddedStreamsPlanTest` (5 of 11 cases fail when the reader trusts the manifest), and `CommittedStreamsTest.lateMarkerLacksAStreamThatWasAddedAfterItsEpoch`
(fails without the agent's change).

**Rerun.** The three cases and their controls pass. A cut that dffd5f36 stored and could not restore restores with exactly its topology's streams.

**Cost.** Planning such a stored cut reads the manifests that have the extra stream. No format changes.

**An independent test of the fix.** Reading the change found no fault. The changed test helpers only add the agent's new call and new settings, so their tests are as strict as before.
