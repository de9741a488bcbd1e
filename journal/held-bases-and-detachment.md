# What must be true before the archive has the only copy

## A held base

An unsorted layer is archived as a reference to segments that can be weeks old. The standbys deleted a held base as soon as the index listed it, so damage to such a segment destroyed the held cut.

| Option | Verdict |
|---|---|
| Verify while copying the base, as eviction does | Misses a base that was copied for the floor, and held later |
| **Report a held base only after reading its packs** | Chosen. Damage leaves the hold on the standbys, the scrubber copies the layers from there, and the next round reports it |

## Detaching

The catalog refused only while the newest cut needed evicted layers. After a reseed, it went on listing earlier and held cuts that no longer restored without the detached archive.

Refusing for all of them cannot be the whole rule: with a lost archive the floor stops, so those cuts never expire. `--abandon-evicted-cuts` is that exit. The catalog knows only a generation's newest stub, so it
names all retained cuts of the generation.

## Object Lock: not changed

A hold locks every segment that its base refers to, with the deltas of all sources, until the hold's end. Two remedies were compared on paper. Renewing a regular lock until the references have moved into their own packs
lets a stolen credential release a seven-year hold during its first weeks. Moving them first delays the lock, and all new segments, by a copy of the layers. The present cost is storage alone.
