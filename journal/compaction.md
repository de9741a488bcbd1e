# Compaction and scrubbing on the standbys

## Folding history

| Option | Verdict |
|---|---|
| Apply expired deltas to a RocksDB on each standby | Least code, but it cannot run on the simulated disk, its files differ between nodes so that repair needs a second protocol, and a held cut needs a checkpoint of its own |
| Filter the old base by a hash set of overwritten keys | No sort, but memory grows with the expired writes: 430 million keys an hour at the peak |
| **External merge sort into a new base** | Chosen. Memory is one 15 MiB run, and the output is a pure function of the logical state |

Determinism pays three times. A compaction that was killed starts again and skips the parts that it has. A node can take
the rest of a half-built base from a peer. And a restore can read each frame from any node. `CompactionTest` builds one
base directly and through three earlier bases, and compares the bytes.

At first the old base passed through the sorter like a delta, although it is sorted already. That saved a second kind of
merge input, and was [too slow for the peak](compaction-throughput.md).

## Holds

Letting a hold stop the floor would be simplest, and would cost 15 TB for each day that somebody forgets it. A held
cut below the floor gets a base of its own instead, which costs the live data once. That is why bases are not in the
log of deltas: that log is freed only from its start.

## When to compact

A compaction rewrites all live data, so running it whenever a cut expires would be quadratic. The floor moves when the
expired deltas are at least as large as the bases, or when the disk is over half full. Cuts therefore outlive
`retention_s`, and the disk holds up to about three times the live data plus the retained deltas.

## Damage

A damaged delta simply becomes incomplete again, with its intact frames still listed. Ordinary repair then fetches the
rest, and two nodes with different damaged frames of one delta complete each other. While a node lacks a delta it
holds no later cut, so a cut is never saved on the strength of a copy that is known to be bad.

A first draft treated every `IOException` as damage. A lack of file descriptors hits all three nodes at once, and would
have made all of them forget where intact data was. Failures to open a file that exists now stop the node instead.

The test on real processes then lost a held cut although every frame existed somewhere. One node had a flipped frame. The only other
copy was on a node whose file was truncated later on, which had taken the entry that lists the frames, so that node forgot all of
them. It now scans the log after the preceding delta for them. The test had passed before, probably because a reader still had the entry cached.
