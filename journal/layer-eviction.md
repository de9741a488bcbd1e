# Leaving layers to the archive

**Problem.** Receipts are never overwritten, so the layers of a growing state filled the standbys even with an archive, and the archive stored each receipt in its delta and again in a layer.

## What a standby keeps of an evicted base

The rejected options were compared on paper only.

| Option | Verdict |
|---|---|
| A marker for each evicted layer | Every user of a layer (repair, scrub, proofs, the check before a floor, the budget) would need a third state, and the markers would accumulate |
| The standby reads the archive on behalf of its clients | Every group would need the key, and blocking reads in the simulated node |
| No layers at all once there is an archive | One write for each byte. But nothing would ever merge, so a hot row's restore would replay its whole history |
| **One stub: a full layer without records, which keeps the last delta and the runs** | Chosen. A chain prefers the layer that starts earliest, so the existing rules delete the layers below it, fetch it for an empty node, and repair it |

A stub is named like a merged layer without a first epoch. A new field would be cleaner, but a reader that ignored it would see an empty state; this name fails to decode.

Layers above a stub are still built and merged, and the archive gets them. So a source that both grows and overwrites keeps only the garbage that it had, or that arises, below a stub.

## Who decides

A node asks in its answer to the archiver's `ReadStart`, so no message is new. The archive pins the base, and the catalog commits one stub for each generation.

| Trigger | Verdict |
|---|---|
| Whenever the archive has a base | Every restore would depend on the archive, and no garbage would ever be freed |
| Short of space | An outage's backlog would evict a small, hot state for ever |
| **Short of space within the last hour, and the bases take a quarter of the limit** | Chosen. The shortage has already made the node merge eagerly, so it evicts mostly live data |

The pin looks redundant, because the archive keeps the newest cuts, whose bases include the evicted layers. It is not: the floor passes lost cuts unarchived, and a node can finish a merge across an epoch that is being evicted.

A plan keeps the stub, and only a copy that is not past it asks the archive. Resolving it while planning would make a warm promotion depend on the archive.

## One copy in the archive

An unsorted layer has the records of its deltas, so the archive lists it as that range of deltas. A restore already applied any sequence of ranges.

| Option | Verdict |
|---|---|
| Share blobs between packs | A receipt of 20 KB is a value in a record, not a blob |
| Refer to the segments for ever | A segment has all sources, so one receipt would keep their expired deltas |
| A segment for each source | The index would grow with the number of sources |
| **Refer to the segments, and move the deltas into a pack of their own when they expire** | Chosen: stored once, uploaded twice |

The price: damage to a segment reaches the later cuts that refer to it, as damage to a shared layer always did. Eviction therefore reads everything back, and copies a damaged layer from the standbys.

## What failed

The first run of `growing-state.toml` stopped saving after 20 s, with two standbys at 93% of their limit.

| Cause | Now |
|---|---|
| The budget admits new data for the bytes that are both in a new layer and in the log. It counted them until the whole compaction had ended, long after the log was trimmed, so new data took the reserve | It counts a layer only while the log has its deltas |
| A node that could not compact up to the committed stub could not write it, because it copied the stub from a layer | It takes the stub from its deltas |
| A node without space to compact could wait for ever, with bases below the threshold | It requests eviction, and the archive extends its base to the floor by a reference |
| In the second run, the node that the archiver read reached its limit every 15 s: each read of an old layer delayed all deletions by 5 s | With an archive, an almost full node deletes at once |
| The archiver asked for the base at the floor that its round had started with. Its own reports had moved that floor | It asks for the newest base up to the round's last cut |

## Measurements

`growing-state.toml` at a scale of 0.07, one run each on a machine with a load average of 80 to 250. [performance.md](figures-of-earlier-releases.md#compaction) has the last.

| Code | CPU priority | Result |
|---|---|---|
| Stubs alone, `retention_s = 5` | Normal | Saving stopped after 20 s |
| With the fixes of the budget, the stub and the archiver, without the request of a blocked node; `retention_s = 2` from here on | Normal | It kept saving, but fell 49 s behind in 85 s, at a load average of 250 |
| With that request | High | p99 166 ms. One standby reached its limit repeatedly, and another wrote 3.66 times the shipped bytes |
| An almost full node deletes at once | High | p99 165 ms, no standby full, 2.64 times |

Of those 2.64, the log is 1.21 and the layers 1.19. The rest was not attributed; sorted runs are part of it. The limit holds only 18 s of this load, so a delay of a few seconds fills it.

## Not built

- Nothing merges evicted layers. A queue whose messages outgrow the standbys keeps its trimmed messages in the archive, and a restore replays them. The archiver would have to merge without local space, by key range.
- A snapshot must fit on the standbys, because a cut is archived only once it is saved. So a source that has outgrown them cannot be reseeded, or backed up after a promotion, without larger disks.
- Without an archive, a merge still needs room for the source's live data, so the reserve and its rules remain. With one, the reserve is a constant quarter.
