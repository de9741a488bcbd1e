# Protocol details

The [architecture](../docs/design/architecture.md) explains the normal case. It once listed every special case too, and newcomers could not find the idea among them.
These are those lists, for whoever changes the protocol.

## Cuts of external sources

PostgreSQL, Kafka and S3 cannot stamp epochs, so rules 2 to 6 do not apply to them. Their [tokens](../docs/reference/dependency-token.md) carry positions instead, and the
coordinators choose markers that cover them. A cluster has only external sources, or none.

| | Rule |
|---|---|
| 24 | A token is a set of positions and items. Each write stores its context's token, and an acknowledged log write replaces what it carried |
| 25 | A cut starts from the ends of the streams, which agents read after the next epoch has opened |
| 26 | Agents report the dependencies of the included writes, and the leader has their sources raise their markers, until a round reports none |
| 27 | The closed positions are the markers, committed through Raft before any is shipped. Records that precede a proposal are shipped at once |
| 28 | A dependency that its service lacks never stalls a cut: it is reported, and the cut is flagged |
| 29 | An agent on any host can take over: a marker's positions alone determine its records, and include only what is safe against the service's own failover |

For example, the database's agent reads its end, 100. A client then commits a row at 104 and publishes a message, which the queue's agent includes a moment later.
The message's token names 104, so the second round raises the database's marker to 104. The row's token names a receipt, which the third round adds. This ends,
because each dependency existed before its dependent.

One closure runs at a time, and covers all epochs that have ended since the last. A cut is closed only if all its markers come from one closure.
So before a closure without an [absent source](../docs/guides/existing-servers.md#while-a-source-is-absent), the leader commits a topology that *skips* its cuts, which no standby then saves. The dependencies on that source wait in the Raft state.

The Raft state also has each source's markers until two standbys have their deltas, up to 8 MiB, and always the newest. Every [agent of the source](../docs/guides/existing-servers.md#several-agents-for-one-source) journals them, and each names its predecessor,
so a journal that one does not continue starts again from there. The standbys vote for the running agent with the highest *term*, which a candidate raises to take over. A new writer tells the leader the newest marker in its
votes, so that no epoch is closed twice even if the Raft log is lost. It ships nothing before a marker of its own is committed, which proves that its journal is not from such a log.

## Shipping

An agent reads records as they commit, packs them into zstd or LZ4 frames, and stripes the frames over four connections
to each standby of its group. The receiving node forwards each frame to its peers. Blobs travel in chunks, starting while
they are being uploaded. The backlog stays in the source's log; an agent keeps at most 64 MiB in flight, and
agents that all have a backlog share that amount.

Every 25 ms, a standby sends the agent its inventory: what it has durably of that source, with only the changes to
incomplete deltas and uploads. A frame is done when two inventories contain it. A cut needs all its frames on the same two nodes, so the standbys measure the paths between them and choose
that pair. Agents leave out one node if it is silent or congested, if two standbys name it as slow, or if later frames overtake one on the way to it.

A frame is sent again if it is lost: its connection or node has failed, or it takes 1 s longer than the queues explain. While nothing queues, the late frames of a node
that is left out are *hedged* to another, within rule 7's budget. While a node has failed, so is any overtaken frame. Without a failure, any two standbys need more than a third of the compressed write rate between them, each way.

An agent keeps at most the standbys' credit in flight, and less while the queueing delay exceeds the tolerance of the traffic's class:

| Class | Tolerance |
|---|---|
| The oldest epochs of all hosts | 400 ms between the standbys |
| Seeding | 80 ms |
| Epochs more than 300 ms ahead of another host's, and unfinished uploads | 10 ms. The standbys relay the oldest sender's delay, because a link can have one queue for each host |

A standby forwards nothing to the third node while frames queue for the pair. That node fetches them later.

While an epoch is 500 ms overdue, an agent subscribes through a catalog standby to each coordinator that it cannot reach. Such a *relay* carries epochs
and promises, but no request for a topology change.

A second process started with the same agent name waits as a warm spare. It takes over when the active process
ends. It kills an active process that is stopped or blocked for 300 ms, or that runs for 10 s without responding. If the
process has shipped without a backlog for 10 s, 400 ms suffice in which its event loop computes without responding.

## Saving

A standby writes the frames of all deltas to one log, with direct I/O. It *stores* cut `e` when it has, of every source of its
group, a base and the deltas from there to `e` with unbroken hash chains. A group *confirms* the cut when two nodes store it with
equal hashes, and tells the catalog nodes. The cut is *saved* when every group has confirmed it, and *announced* when two
catalog nodes have persisted that watermark. There is no leader, so losing a standby needs no election. A node that missed
frames fetches them from its peers, not across the link. It never repeats a request on an open connection, and a standby starts a read only
when it has [memory for the reply](../docs/guides/security.md#size-limits), so a slow node or restore cannot fill its peers' queues.

Only a source's own agent and group handle its records. For each cut, a standby asks the other groups about the dependencies on their sources. Coordinators send one message for each agent and epoch, and catalog nodes
one for each standby and epoch. To [move a source](../docs/guides/topology.md), the new group copies it from the old one, and takes over at an
epoch that the coordinators commit once it has caught up.

A reader asks two catalog nodes, takes the higher watermark, and has two nodes persist it before it returns. It asks again if one of
them connected to the other during the read, because the other may have lost what it reported. It uses only nodes with one backup id, and its
later requests carry that id.

A restarted standby answers readers only after comparing with a peer. One peer suffices only if its disk is proven current: `/dev/shm` has a
record of its last sync, which a rollback of the disk does not change. After a reboot, or with an empty, old or [damaged](../docs/reference/formats.md#damage) disk,
it waits for both peers or for [`crosscut recover`](../docs/guides/failover.md#when-a-standby-waits-for-its-peer). Meanwhile it stores data, but confirms no cut and has no vote in the
catalog log. It also waits if it has missed time while a peer was absent, as after a return to a snapshot with memory.
If no reachable catalog node has recovered, `restore` and `cuts` use the highest watermark on their disks, and say that newer cuts may exist.

Standbys refuse a node whose directory has another *backup id*. The first three catalog nodes choose it, and an empty node takes it from the
first node that it meets. An empty node also takes the others' timeline. Only those first three take it from their files, which must agree.

## Seeding

An agent starts a new generation when its service had data before backup began, when the service has dropped a backlog
past `backlog_limit_bytes`, when the agent has lost its own directory, when an outage of the agent or the coordinators has put over 300,000 uploads into one epoch, when [full standbys](../docs/guides/retention.md#full-standbys) ask for it, after
[damage](../docs/guides/damage.md) that nothing else can get past, and on `crosscut reseed`. It opens a snapshot,
has the coordinators commit the generation, and ships the snapshot with the link's spare capacity while it ships new
deltas. No cut is saved until two standbys have the whole base. The epochs in between become a gap, and earlier cuts
stay restorable. If the agent ends while seeding, its successor reopens the snapshot and sends only the frames that two standbys lack.
It starts over if the source no longer has the snapshot.

On each connection an agent checks the standby's newest marker against its journal, and the last writer's *tail*, the end of its log, against the
service's log. If they differ, production has lost acknowledged writes. The agent records a *break* in the topology, status shows
`diverged`, and only an operator can reseed. The cuts from that reseed on are flagged.
The service's own directory records how far the journal had come. If the journal is behind that, only the journal is lost, which is no break.

## One writer for each source

This section does not apply to external sources. A clone has its original's name and key, so the agent's processes elect a *writer*. Every 100 ms each active process sends a claim with its tail to
its standbys and the coordinators. Each of them votes for one connection, until that closes or sends nothing for 500 ms, and a standby stores
only that process's frames. With two standbys' votes, a process may ship, change the topology and unseal. If its source has failed or stalled for 3 s without a saved cut and
a competitor is running, it sends no claim for 5 s or until the source recovers, whichever is later. So it does not block a replacement host.

A standby stores or forwards an agent's manifest only once a peer has *witnessed* its marker, which takes one round trip inside the standby region and no fsync.
A peer witnesses only for the process that had its last vote, and each vote names the newest marker that its standby knows. So any two votes name every marker that
any standby stores, and no epoch is shipped with two markers.

| The process | Becomes the writer |
|---|---|
| Has every marker and the last writer's tail, at the same host name, service address and directory | At once |
| Has another host name or service address, or only other MAC addresses | Not before an operator [confirms it](../docs/guides/topology.md#replacing-a-source-host); then as below |
| Has them at another location, or lacks only markers that no standby has witnessed | After 2 s in which no standby or coordinator receives a claim of higher priority |
| Lacks some | After the same 2 s, and then reports a break or reseeds |
| Lacks some, and has run concurrently with a writer | Not before it is restarted, unless it is at that location and lacks only the journal |

The writer compares its competitors' tails with its own log. A tail that it lacks means that a copy has acknowledged writes, so it raises an
[alert](../docs/guides/losses.md#alerts). It withdraws a break that an old image reported in its absence.
Coordinators that may have lost their log open an epoch only after they have reached each
source's writer, because no copy knows what the writer has accepted from them.

## Flags

A standby that finds a logged dependency missing from a cut does not claim the cut, and passes the proof to the source's writer in its vote. The writer has the coordinators commit a break
that starts at that cut and lists the proof. The break extends 16 cuts further, and only a later cut can acknowledge it. Those cuts are flagged in any case, so they are
saved at once, and their missing dependencies are listed asynchronously. A clone that keeps taking writes therefore delays only the first cut.

The writer commits the alerts too. Until then, and after a promotion, standbys report the ones that they know: a refused wait, which the group and the catalog nodes store, and
a claim that the writer has not compared. No cut waits for an alert. Each reader derives its flag from the watermark, which lists the cuts with untracked writes.

## Compaction and scrubbing

Before the [catalog log](../docs/guides/retention.md) moves the floor, the standbys read the data up to the new floor from their devices, and one node of every group must have that cut intact.
Once the floor is committed, each standby turns a source's expired deltas into a [layer](../docs/guides/retention.md#layers) that ends at the floor, and into one for each held cut that it has passed.
Then it deletes what they replace. **Layers are the same on every node (rule 32).** A layer's name determines its records, its end is committed, and its start follows from the data. If a shortage of space
makes nodes differ, all prefer the layer that starts earliest, and fetch it once they have the space. All nodes produce the same
frames, so they can repair each other's layers, and a compaction that was killed skips the parts that it has, unless space is short. Up to six
threads compact one source each, at twice the rate that the incoming data needs. On an almost full node they are not paced.
A merge reads newest first, so that most overwritten keys and trimmed messages never reach the sort. Below half of the limit, deleted
files are freed in small steps.

If the sorted runs and the new layers may not fit, a node first builds layers up to an earlier epoch, and deletes the deltas up to there.
It copies where a merge does not fit. A layer that runs out of space is deleted. After five failures the node waits for more space, a new floor, or ten minutes.

**A layer leaves the standbys only once the archive has it, verified (rule 33).** A node that is short of space asks for that in its answers to the archiver. The archive pins that base for as long as its generation
has a retained cut, and the catalog commits its epoch. Each node then writes a *stub*: a layer without records that starts a chain, and so makes the earlier layers obsolete. Repair, the scrub and proofs treat it like
any layer, and no merge includes it. A restore replaces it by the archive's layers, unless its copy is past it. No standby reads the archive for this.

A standby stops storing new data when only its reserve for compaction is left, and status then shows it as `full`. The reserve holds a merge of any one source's layers.
It is 3/8 of `disk_limit_bytes`, less the other sources' bases and half of the held ones, but at least a quarter, and more than the largest base if that fits.
It is a quarter with an archive, if the bases alone would leave no more, and while neither compaction nor a reseed can free space, because later cuts may have a smaller base.
During an outage it counts the expected backlog as used when it decides to compact. Plan for three times the live data, what has changed since each old hold,
and the deltas of twice `retention`, all after compression. An outage that outlasts `retention` adds a [provisional hold](../docs/guides/losses.md#breaks).

Each standby rereads its data from the device, not the page cache, at 4 MB/s, or faster if a pass would take over half a week. A restart continues the pass. A delta that fails its checksums
becomes incomplete and is repaired from a peer like one that never arrived. A failed read checks its delta at once, and
`crosscut verify` runs a pass at full speed on four threads. Each node tells the catalog nodes which cuts it lacks, so that they know the
[lost](../docs/guides/damage.md#on-the-standbys) ones.

## Archive

| | Rule |
|---|---|
| 33 | With an [archive](../docs/guides/archive.md), a cut leaves the standbys only once the archive has returned its data. Saving never waits for that. Archived objects are never overwritten, and are deleted only after the catalog has committed that no retained cut needs them |

The catalog's leader reads the standbys as a restore does, and commits by creating the archive's next index with a conditional write. An index refers only to its predecessor's objects and to objects named with
its own number, so a deposed leader deletes nothing that is in use.

## Age

Catalog nodes send readings of their monotonic clocks to the coordinators, and each epoch record echoes them. A standby
therefore knows a time on its own clock that precedes the end of the saved cut. The reported age is measured from
there, with a drift margin of 0.2%. It exceeds the true age by about one trip across the link.

A paused VM's clock omits time. So a reader takes the greater age of two nodes, coordinators use only a node's last five readings,
and a node claims no age that is negative or too small for the number of epochs opened since the cut. The age is also at least that by the reader's
clock: its wall clock until a cut follows its first reading, and then its monotonic one. Coordinators omit a standby whose readings lag 30 s behind the other two.
