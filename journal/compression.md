# LZ4, zstd or no compression

## Frames

One thread compressed the record frames of a run of the peak at `--scale 0.3`, and 256 KiB frames of generated JSON ledger rows. Each cell
is the size left and the speed by thread CPU time, from one measurement on a busy machine.

| Content | LZ4 | zstd -1 | zstd 1 | zstd 3 |
|---|---|---|---|---|
| Rows of the peak | 44.5%, 0.84 GB/s | 42.6%, 0.58 | 42.7%, 0.60 | 42.6%, 0.35 |
| Messages of the peak | 35.7%, 0.81 | 33.4%, 0.54 | 33.5%, 0.42 | 32.9%, 0.40 |
| Objects of the peak | 97.8%, 4.69 | 98.6%, 3.39 | 98.4%, 2.53 | 98.1%, 2.37 |
| JSON rows | 33.6%, 0.93 | 30.1%, 0.59 | 18.0%, 0.46 | 18.9%, 0.36 |

The benchmark's payloads are random bytes and a repeated template, which leave an entropy coder nothing to do. On them zstd saves 1% of
the link for half as much CPU again. Choosing by the benchmark alone would have been wrong: on text, which is what a ledger holds, zstd 1 nearly
halves the bytes.

## The choice

Neither wins everywhere, so the agent uses LZ4, and switches to zstd 1 for records while its backlog exceeds 500 ms and frames have
queued for the link for 400 ms. Bases and blobs stay LZ4, because their frames must be identical on every node.

The first rule was "the send window was full since the last read". That is also true just after a partition, when the link is idle and
the agent's CPU is the limit, so zstd slowed exactly the catch-up that it was meant for.

[comparisons.md](comparisons.md) has the three options, and forwarding against two copies, in the whole system on a wide and a narrow link.

The switch was later restricted to a backlog of 1.5 s and a mostly idle source thread; see [scale-out.md](scale-out.md#the-second-measurement).
