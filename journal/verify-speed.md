# Verifying many small deltas

**Problem.** `verify` timed out in `scripts/benchmark-commands` with a million cuts, which is little more than a day of them.

Each node has three million deltas there, in 4.3 GB. For each one it opened the index file and made ten reads, and after every 256 it waited for a
batch of the delta writer, even if nothing was damaged. With the file kept open, reads were still 64% of the scrub threads' samples.

CPU seconds of the three standbys for 50,000 cuts on tmpfs, in a first and a second `verify`. The machine was too busy for wall times at this size.

| Change, each with those above | First | Second |
|---|---|---|
| Before | 22 to 25 | 16 |
| Index file kept open, no batch without damage, four threads | 18 | 12 |
| One read for an entry of up to 2 KiB, and only failed checks kept | 13 | 8 |
| The same on one thread | 11 | 7 |

With a million cuts, one run each: 88 s and 275 CPU s before (6c803f7), and **23 s and 118 CPU s** after (63e7c55). Both checked the same number of bytes.

Threads take the oldest unchecked deltas of any source, so that they pass through the shared log together and share its cached pages. The background scrub
still uses one thread. Direct reads were not tried for `verify`: at 62 µs each, the twelve million would take longer than the old code did.

On the same backup `restore` took 24 s, much of it in coding manifests, and `dump` 9 s for its three million records.
