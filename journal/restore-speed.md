# The speed of restore

**Problem.** The target is 80% of the speed of a copy. The first restore (a8faf0e) took 6.2 to 7.4 s for 2 GB of rows,
56 s for 20 GB (one run), and 21 to 22 s for 2 GB of objects. **The target is missed**; docs/guides/restore.md has the figures.

## Roofline

On an idle 32-core AMD EPYC VM, `cp` and a sync move 1.7 GB/s. Rows are stored at half their size, so the target is
2.7 GB/s of rows (0.73 s for 2 GB) and 1.4 GB/s of objects. 20 GB of rows cost 490 CPU seconds, which is 15 s on 32
cores against a target of 7.3 s. No scheduling closes that gap: a restore that sorts, compresses and hashes each row
cannot match a copy of compressed bytes on this disk. Bases stored as the target's own table files could, but the
standbys would then depend on the stand-ins.

CPU seconds for 2 GB of rows (async-profiler, overloaded machine, no startup cache, 76 s in all): decoding 17.5, of
which 12 were XXH3 in code that was not yet optimized; JIT compilers 17; digest 10; event loops 3.8; commits 3.3. The
profile did not attribute RocksDB's flush threads.

## Alternatives

[restore-alternatives.patch](restore-alternatives.patch), which applies to 93a2369, has each behind a switch, and `scripts/restore-variants`. Seconds, range
of three runs, idle VM, cold cache, no TLS. All of these runs had the startup-cache defect described below, which can
hide smaller effects.

| 2 GB of rows, four sources | Time | Kept |
|---|---|---|
| Parallel decoding, vector memtables of 64 MiB, an event loop for each standby | 4.6 to 5.1 | yes |
| One decoding thread for the process | 12.0 to 12.4 | |
| Six decoding threads (the base of the following rows) | 4.6 to 4.7 | yes |
| Skip-list memtables | 4.7 to 4.8 | |
| Sorting in Java and ingesting table files | 5.3 to 6.0 | |
| No digest, which bounds the gain of a single hash pass | 4.0 to 4.6 | |
| Direct reads for the digest | 5.0 | |
| Two connections and event loops for each standby | 4.9 to 5.1 | |
| Memtables of 16 MiB | 4.7 to 4.8 | |
| A young generation of 192 MB with four collector threads | 6.1 to 6.3 | |
| Transparent huge pages | 4.8 to 5.2 | |

Vector memtables gained nothing here. They stay because they take sorting off a source's only commit thread, which
should matter with fewer sources; that was not measured. At 20 GB, eight subcompactions together with six decoding
threads took 31.0 to 32.3 s instead of 38.1 to 38.8 s, and were kept. The run without compaction did not fit in the
benchmark's time limit.

| 2 GB of objects, one source | Time | Kept |
|---|---|---|
| One blob at a time | 21.2 to 22.7 | |
| Eight blobs at a time, reading 32 deltas ahead | 8.4 to 9.2 | yes |
| Evicting written pages | 8.3 to 9.0 | |
| Direct writes (the base of the following rows) | 8.5 to 9.0 | |
| Two connections for each standby | 8.1 to 8.8 | |
| Reading 128 deltas ahead | 5.7 to 5.9 | yes |

## The wrong guess: the disk

The guess was that buffered writes limit objects. But one blob at a time took 24 CPU seconds for 2 GB, and a profile
with the startup cache showed 18 s in `SHA2.implCompress0`, the Java code that the optimizing compiler replaces with
an intrinsic. Earlier profiles were taken without the cache, and showed 1.9 s. The cache is trained with
`-XX:TieredStopAtLevel=1`, and holds that run's method profiles. With `-XX:-AOTReplayTraining`, user time fell from 32
to 16 s (one run each, overloaded machine). The launcher now passes that option to every role.

With TLS, that option, the larger window and the six decoding threads together took 2 GB of objects from 6.6 to 7.9 s
to 4.6 to 4.8 s. For 2 GB of rows they gained nothing measurable: 6.0 to 7.2 s before, and 5.9 to 6.4 s after.

[restore-redesign.md](restore-redesign.md) continues this entry, and reverses its verdicts on vector memtables and on ingestion.
