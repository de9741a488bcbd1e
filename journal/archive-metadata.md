# The archive's metadata after 35 days

## Problem

With 30 million cuts and 360 TB, status, `cuts list`, a standby's restart and the plan of a restore must each take under 3 s. The standbys keep ranges of epochs, so only the readers of the index grow.
`scripts/benchmark-commands 20000 DIR archive` writes such an index: 50,400 segments, and for each of seven sources 8,959 layers and 140 starts.

| What grew | Change | Effect |
|---|---|---|
| `restore --time` read a cut of every 1,024, to notice stepped clocks: 29,500 packs | Each pack has the range of its times in the index, and the scan omits the inside of each run that is wholly before or after the time. That is exact, unlike the probes. Packs of 3.0.0 are still probed | It reads the ends and one segment. The old code was not timed, because it needs every pack |
| Each start listed its whole chain: 4.4 million ids, about 130 MB by calculation | Front coding | The index has 16 MB |
| `verify` searched all layers and segments for each layer of each start | One pass | Not timed |
| The cache kept 96 tables, of megabytes each, with all their blocks indexed | A limit in bytes, blocks indexed on first use, and a scan in batches of 128 cuts | Together: `restore --time` from 4.0 s (one run) to 2.2 to 2.7 s, and it no longer runs out of 256 MB |

## A wrong guess

A third of the samples of `restore --time` were in AES-GCM without intrinsics, because a few large pages never reach the compiler's thresholds. A thread that decrypts 30,000 small messages
gave 6.8, 6.5 and 4.7 s against 9.1, 6.8 and 5.3 s, alternately, without the start-up cache and at a load average of 150. That is within the noise, so it was dropped.

## What remains linear

The index is read whole, and each round writes it twice: 16 MB a minute, which Object Lock keeps for the retention. Layers that outlive the retention stay in it, so by calculation a state that grows at the peak reaches the
limit of 256 MB in under two years. It then needs pages of its own for old layers.

## The rate

Three standbys with 966 MB of the peak got a new archive four times, on one machine at a load average of 140, with raised priority. From the keys to the first index, a directory took 63 MB/s in the cold JVM and
then 281 MB/s, and MinIO on loopback 167 and 180 MB/s. The peak needs about 120 MB/s of compressed frames. No load ran meanwhile. Only three uploads run at a time, so a distant store is likely to be too slow.
