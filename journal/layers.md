# Shared immutable layers

**Problem.** Each move of the floor rewrote every source's whole state, through sorted runs, and each hold below the floor was a full copy. Receipts are
never overwritten, so nearly all of that work freed nothing. [The measurements](#measurements) have the cost before and after.

## Options

The rejected ones were compared on paper only.

| Option | Verdict |
|---|---|
| Blobs by reference, in a store of their own | It shares only large objects. A receipt of 20 KB is a value in a record, and rows are not shared either |
| Keep the log's segments as layers | One write only, but all sources share that log, and its framing differs between nodes (rule 32) |
| Content-defined chunks of sorted bases | A random 1% of the keys touches every chunk |
| A sorted layer for each floor, as in an LSM tree | The external sort writes each value a third time |
| **A chain of layers for each source. A layer is an unsorted copy of the deltas, unless the garbage pays for a sort** | Chosen |

No reader looks up a key: a restore applies everything in order. So a layer need not be sorted, and a chain needs no index. A layer has the stored form that a
base had, which keeps repair, the scrub and the wire queries unchanged. A base of an earlier release is a full layer, so no data is converted.

## When to merge

Before it builds a layer, a node reads the expired deltas once, and chooses how many of the last layers the new one replaces. It takes the choice for which the freed
bytes exceed twice the rewritten bytes by the most, or else copies. Layers of a held cut count as rewritten, but not as freed.

| Case | Rule |
|---|---|
| Daily holds keep every layer in use, so nothing is ever freed | A chain that is twice its live data gets a full layer anyway. The old chain goes with its holds |
| The node has been over half full within an hour | It merges to free 1/16 of what it writes |
| The merge would not fit | It copies, which needs no more space than it frees |
| An idle or slow source gets a tiny layer at each floor | Each layer counts as 1 KiB of garbage, doubled for every 8 layers. So 160 layers of 1 GB stay apart, and 60 of 20 KB do not |

The garbage must be known without reading the old layers, which can be terabytes.

| Estimate | Verdict |
|---|---|
| Count the distinct keys, as RocksDB does in effect | It misses one deleted export among a million receipts |
| One sample of the whole state | The last layers are a thousandth of it, and get no element |
| **128 mutations of each layer, drawn by size, which later deltas mark as obsolete** | Chosen. The last layer carries the samples of its chain, combined so that their count is logarithmic |

A wrong estimate costs space or writes, never data. A full layer has no sample, so that it has the bytes that it had in earlier releases. The next job reads it once.

## The same layers on every node

The name of a layer determines its records. Its end is a floor or a hold that the catalog has committed, and its start follows from the samples. Nodes can still differ: one has missed a
floor, is short of space, or learns of a released hold later.

| Option | Verdict |
|---|---|
| The catalog commits each source's chain | 500 sources with 100 layers in every `Retention`, and a node on which the committed merge does not fit is stuck |
| Nodes may differ for ever | Two damaged copies could not repair each other |
| **All nodes prefer the same chain among the layers that any of them has** | Chosen: at each epoch, the layer that starts earliest. A node fetches that one when it has the space, and then deletes its own |

A node that has missed a floor builds up to its peers' next boundary first. Otherwise its one longer layer would make both peers rewrite theirs.

Only the samples in the last manifest of a layer depend on the chain below it. Any node's copy of them is valid.

## What failed

| First attempt | Result | Now |
|---|---|---|
| Up to 32 samples in each layer | Twelve holds of 5 MB took 1.33 times one, because each manifest repeated them | Neighbours that are smaller than all later layers are combined |
| Merge eagerly only while over half full | The first source's merge ended the shortage, so the second kept its garbage, which caused the next | The shortage counts for an hour |
| A copy may use all free space | With one large segment, the copies freed no log, and a node had no space for its metadata | An incremental layer leaves 1/16 of the limit |
| Refuse a merge whose estimate does not fit | The samples' error refuses merges that fit | It is tried at 4/3 of the free space |
| Delete the two rules that keep a held base from filling a node (`wouldFillWithHeldBases`, `lacksThirdCopy`) | `resumesAfterOverwritesHaveFilledTheDisks` failed for each: a hold on data that is all overwritten still costs a copy | Both stay |

So little disk budgeting became unnecessary: only the rule that gave up when a copy of the base would not fit. Freeing garbage still needs space for a source's live data, so the reserve stays, and KB37,
KB105 and KB107 with it. A merge by key range, one part at a time, would remove that need.

## Not built

- A merge sorts the values of copied layers, so it needs temporary space for them. Sorting only their keys would not.
- The floor still waits for deltas as large as the bases. That keeps the number of layers logarithmic, but a growing state keeps more log than it needs.
- [PostgreSQL's new base](postgres-expiry.md) would be a full layer with a name of its own, since its records differ from the fold of the deltas. The order of `LayerChains` would then have to depend on the cut.

## Measurements


`LayerCostTest` on real processes, with incompressible receipts of 20 KB. Each is one run on an overloaded machine.

| | Before (e5bf4dda), 96 MB | After, 32 MB |
|---|---|---|
| Twelve holds that differ by 1%, and the floor | 13.0 times the receipts | 1.12 times |
| A standby's device writes while the receipts double four times | 12.1 times the receipts | 5.5 times |

The second row is not the write amplification. It includes the hot row that the test overwrites to move the floor, and each sync's padding and metadata for minutes of mostly idle epochs. The test now subtracts
the hot row, but was not repeated on an idle machine. It asserts that no layer of a receipt is replaced, and `LayerTest` that compaction writes 0.99 to 1.05 times the deltas, sorted runs included.

## The resulting thresholds

A source's state at the floor, or at an older held cut, is a chain of immutable *layers*, which those cuts share. When the floor moves, a standby copies the expired deltas
into a new layer. So it writes a byte that is never overwritten twice: to its log, and to a layer. It rewrites layers only in these cases:

| Case | Merged |
|---|---|
| At least half of the last layers is overwritten, deleted or trimmed, and no hold needs them | Those layers |
| Half of the whole chain is garbage, or it has 1,024 layers | All, into a full copy. Older holds keep the previous chain |
| The standby has been over half full within the last hour | As above, from 1/17 of the last layers and a third of the chain |
| There are many small layers: 32 below 16 KB each, 64 below 256 KB, or 128 below 64 MB | Those layers |

The garbage is estimated from samples. Layers thus take up to about twice the live data, and **a deleted value stays on the standbys' disks until its layer is merged**, which can be long
after its cuts have expired. No restore of a later cut has it. Layers that outgrow the standbys move to the archive, if there is one.
