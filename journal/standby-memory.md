# A standby's memory

## Problem

A standby must stay below 1 GB under any fault. With a pre-touched heap of 640 MiB its RSS was 850 to 980 MB, and nobody had added up its queue limits.

## Worst-case live heap

These figures are calculated, in MiB, with every queue full at once and no frame in two queues.

| Holder | Before | Now |
|---|---|---|
| Delta queue and its batch | 128 + 8 | 96 + 8 |
| Base queue and its batch | 64 + 8 | 48 + 8 |
| Two forwarders | 96 | 80 |
| 16 repair replies | 52 | 52 |
| Unused ends of G1 regions | 119 | 42 |
| Six compaction jobs | 6 × 43 | 6 × 31 |
| Readers, connections and the rest, estimated | 40 | 40 |
| **Sum; heap** | **773; 640** | **560; 576** |

The old limits exceeded the old heap, partly for three reasons that no constant showed:

- A full frame is slightly over 256 KiB, so a region of 1 MiB held three. One of 2 MiB holds seven.
- A sorter's buffer doubled from the size of its first entry, so 15 MiB could take 30. Capacities are now powers of two.
- A merge holds one block of each of 64 runs, and a block grows with its largest value, which the first column ignores. The fan-in now keeps the blocks within 9 MiB.

The sum assumes mutations of about 200 bytes to 1 MiB. Each sequence under repair beyond the first few can add a reply of 3 MiB. In the other direction,
the forwarders and the delta queue mostly hold the same frames.

## Measurement

`peak.toml` ran with `retention_s = 6`, so that compaction was continuous, and with overlapping faults: the link down from 10 s for 3 s, a slow disk from 14 s for 3 s,
a second standby paused from 21 s for 2 s, and the third wiped at 27 s. Each row is one run, on a machine with a load average of 75 to 100.

| Variant | Peak RSS, MB | Full collections | Most live after one, MiB | Longest pause, ms | Worst loss window, s |
|---|---|---|---|---|---|
| Old limits, 640 MiB | 938 | 4 | 274 | 225 | 13.5 |
| New limits, 576 MiB | 867 | 4 | 235 | 82 | 14.9 |
| **The same with `G1MixedGCCountTarget=2`** | 884 | 0 | | 41 | 17.7 |

The full collections were caused by dead frames in old regions, not by live data. No variant caught up within the 40 s. With the new limits, no cut was saved for
about 11 s after the wipe, while two nodes were repairing; with the old ones for 3 s, from a window that was already 10 s. Single runs cannot tell that from noise.

## What is not bounded by construction

Memory outside the heap was 150 to 170 MiB without faults and up to 270 MiB with them. Direct buffers may take 256 MiB. Unbounded replies in them later
ended healthy standbys; [slow-receivers.md](slow-receivers.md) bounds those.
