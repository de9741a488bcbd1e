# KB2155: no new base after a damaged segment

**Found by** an independent tester of the archive, with `journal/repro/archive/damaged_segment_blocks_new_base.py`.

**Symptom.** After the segment with the last delta of a standby's layer was deleted, every later archived cut was
unrestorable, although the standbys had the state.

**Cause.** A new base refers to the segments for an unsorted layer, and read the hash chains before that layer from the
damaged segment. That threw in every round.

**Fix.** `StartCopier` copies a layer from the standbys if its chains are unreadable, or if the round has found one of its
segments damaged. Three related gaps are closed:

- A repair's base referred to the damaged segment until the next round, by which time the standbys can have merged the layer.
- An eviction failed if the damage was in deltas for which the standbys had built no layer yet. It now copies those deltas.
- A repair accepted only a base exactly at the floor, and none while an earlier generation had a damaged evicted layer.

**Test.** `DamagedSegmentTest`. The earlier generation has no test.

**Cost.** Such a layer is stored a second time, until the damaged segment expires.
