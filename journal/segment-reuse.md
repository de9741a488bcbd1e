# Reusing a stand-in's log segments

## The problem

The p99 loss window at the peak was 168 to 177 ms, against a goal of 160. The window is a sawtooth, so its p99 is about 99 ms plus the
*p90* of the time from marker to watermark. A stall that hits one epoch in ten therefore counts in full.

A trace of the standbys' batches showed 2.3 stalls a second of 15 to 30 ms. I had blamed the file system's journal, and had designed a
circular log for the last batch of each epoch. Then I noticed that the services delete 176 MB/s of log in 64 MB segments, which is 2.7
deletions a second. The file system is mounted with `discard`, and the device frees about 6.5 GB/s: 10 ms for each segment.

## Options

`peak.toml` with [the trace](latency-trace.patch), which needs adapting to newer commits, one run each, while other builds used about 10 of the 32 cores:

| Trimmed segments are | Window p99, ms | Standby batches over 15 ms | Write latency p50 / p99, ms |
|---|---|---|---|
| Deleted | 177 | 262 | 10.2 / 31 |
| Kept for ever, as a bound on the gain | 162 | 37 | 9.2 / 20 |
| Truncated by 2 MB every 15 ms | 189 | 240 | 12.2 / 40 |
| Overwritten, and truncated to their last entry when full | 172 | 79 | 10.4 / 29 |
| **Overwritten, and filled to at least their old size** (e21b67c) | 160 | 27 | 7.8 / 16 |
| The same, and standbys read manifests without read-ahead | 161 | 39 | 8.0 / 18 |

Small steps were my first guess, and the worst: the cost seems to be for each discard more than for each byte. That is also why the last
few kilobytes of a reused file must not be truncated. Overwriting has a second gain, because a sync that changes no size needs no journal commit.

On the idle machine, the final code had 156, 159, 162 and 207 ms, against 168 to 174 the day before.
[Alternating runs](comparisons.md#alternating-runs-on-a-quiet-machine) on another machine were too noisy to confirm a gain.

## What reuse can break

| Risk | Answer |
|---|---|
| Recovery takes stale entries for new ones | An entry's checksum covers its position |
| The agent still has the file open, and reads a fingerprint or an epoch, which have no checksum | The file loses its name first, and the reader checks the name after such a read |
| A reader that has not listed the directory reads past the end of a full segment | A full segment has no stale bytes. Files therefore grow slightly with each use, and are deleted at twice the size |
| `stranded` reports the stale bytes as damage, or takes a zeroed block for the end | Each write ends with a mark that hashes its position. A torn write has none, so that list counts as incomplete |
| The kernel reads the old page before a partial write | The mark is padded to the end of its page |
| Someone has hard-linked the file | It is deleted instead |

Emulated power loss would have to copy every overwritten byte, so a host that it targets deletes its segments. The simulated disk and
real power loss cover reuse.
