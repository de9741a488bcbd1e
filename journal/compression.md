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

## Choosing by content

That rule left text 60 to 75% larger than necessary, on the link and for good on the standbys, and it never applied to receipts in blobs or to bases. Each frame of records or of a blob now
tries both compressors on four slices, together 2 to 8 KiB, and uses zstd 1 unless LZ4 comes within 10% (57fc9a38). The choice depends on the content alone, so all nodes still build the same frames.
Manifests stay LZ4. The switch by backlog is gone.

Size left and GB/s for 8 MB of the benchmark's payloads, from one thread on a busy machine. "Chosen" includes the trial, the copy and the checksum. The dictionary has 16 KiB, and was trained on other payloads of the same kind.

| Content and frame size | LZ4 | zstd 1 | zstd 3 | zstd 1 with a dictionary | **Chosen** |
|---|---|---|---|---|---|
| JSON rows, 256 KiB | 31.2%, 1.02 | 19.2%, 0.43 | 19.5%, 0.33 | 19.1%, 0.35 | 19.2%, 0.45 |
| JSON rows, 32 KiB | 32.1%, 0.80 | 19.5%, 0.49 | 19.8%, 0.34 | 19.1%, 0.32 | 19.5%, 0.35 |
| JSON rows, 8 KiB | 34.7%, 0.85 | 22.0%, 0.44 | 22.2%, 0.37 | 19.7%, 0.31 | 22.0%, 0.23 |
| JSON rows, 2 KiB | 41.3%, 0.86 | 29.3%, 0.22 | 29.7%, 0.21 | 20.9%, 0.44 | 29.3%, 0.10 |
| One JSON row | 83.7%, 0.44 | 70.6%, 0.07 | 69.9%, 0.07 | 29.4%, 0.26 | 71.1%, 0.03 |
| One JSON receipt of 20 KB | 39.2%, 0.79 | 22.3%, 0.45 | 22.7%, 0.32 | 21.2%, 0.28 | 22.3%, 0.36 |
| Rows of the peak, 256 KiB | 45.3%, 0.94 | 43.9%, 0.59 | 43.9%, 0.41 | 43.8%, 0.48 | 45.3%, 0.82 |
| Messages of the peak, 256 KiB | 33.4%, 1.22 | 31.8%, 0.47 | 31.4%, 0.33 | 31.8%, 0.36 | 33.4%, 1.10 |
| Random bytes, 256 KiB | 100%, 15.3 | 100%, 4.8 | 100%, 4.1 | 100%, 3.0 | 100%, 3.4 |

In `peak.toml --scale 0.25` with `format = "json"`, 85b82432 shipped 602 MB of frames and stored 617 MB on a standby, and 2bd5c286 362 and 372 MB (one run each).

- **Dictionaries were not built.** They gain 2% on rows in frames of 32 KiB, and 5% on receipts. They gain much below 8 KiB, but a source with such frames sends under 0.5 MB/s, and compaction rewrites its records in full frames.
  Every frame would also depend on a second object, which repair, expiry, the archive and restore would have to keep.
- **Always zstd** would be simpler, and would cost about 0.1 cores more at the peak for 1% of its bytes.
- **A zstd context for each thread** saves about 10 microseconds a frame, which halves the cost of a small one.
- I had planned to estimate the entropy from a histogram. The peak's payloads are half text, and yet leave zstd nothing to gain, so only a trial tells them from JSON.
