# KB102: confirmed messages restored into another topic

**Found by** independent tests of topology changes and of the operator's commands.

**Symptom.** Two new topics were reordered by a second edit before the apply. Status was `healthy`, and the messages of one restored into the other.

**Cause.** The service kept the first edit's order and the topology took the second's. The agent admitted a count, and nothing compared the names.

**Fix.**
- The agent publishes a hash of the committed names and hashed stream counts. A service gives a new stream an index only if its file has the same hash (`ServedStreams`).
  Shards, a first start, a new host and an emptied disk all take this path.
- The agent compares the served streams with the topology before each marker and manifest (`TopologyCheck`). A difference is a break that flags the cuts from the first
  misnamed stream on. This detects a cluster that is already in that state.
- `reseed` repairs it: the agent stores a permutation and translates the indexes from then on (`StreamMapping`). Renaming the topology's streams instead would have changed saved cuts.
  A service with an agent therefore accepts its served streams in any order, so that one file suits both it and `topology apply`.
- For a connector without `TopologyBinding`, the agent compares the source's table with the topology, and shows `source_failing`.

**Tests.** `StreamEditTest` (9 of 10 cases fail with admission by count and no comparison), `CommittedStreamsTest`, and on real processes `SourceIdentityTest`.

**Rerun.** Both cases and their controls pass. A cluster that dffd5f36 had put into this state showed `diverged` once its agents were upgraded. A wrong cut was flagged, the cut
before the change was not, and after `reseed` old and new messages restored into their own topic.

**Cost.** A new stream or an empty disk waits until the host's file matches the topology, and until its agent is upgraded. Status does not show that wait; the client's error does.
The wrong cuts stay wrong, and flagged. There are two new control block fields, and the file `stream-mapping`.

**An independent test of the fix.** dffd5f36 misnamed streams of all three services under load, for longer than the retention. After an upgrade by role all three
diverged. After the reseeds and a restart, a restore and a promoted warm copy matched the clients' record. It found [KB193](kb193-damaged-layout-swaps-streams.md).
`TestCluster`, `AdmissionTest`, `SnapshotTest` and `SeparateCopy` keep every assertion.
