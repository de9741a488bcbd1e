# KB73: one fault excused every hole of a log segment

**Found by** the project's own records.

**How it showed.** `LogImage` accepted invalid bytes anywhere in a segment that had ever had a flipped bit or a torn write. A hole that the product left there passed.

**Cause.** The simulated disk kept one flag for each file.

**Fix.** It keeps the affected offsets, and each hole, or the entry before it, must contain one.

**Why holes are accepted at all.** Release 1.0.0 ended a log at its first invalid entry. The product now keeps the entries after damage, so a check
that ignores them would call durable data lost. A frame inside a hole still counts as absent.

**Test.** `FileDamageScenarioTest.checkerRejectsAHoleBesideTheDamagedEntryOfASegment`. The first version of the check failed 3 of 100 seeds by its own mistakes: the
injector marked only the first byte of an erased range, and a hole that two scans saw in parts counted as two.

The preceding entry was added after 1 of 150 further seeds failed (seed 204, disk faults only). A bit was flipped 4 bytes before the end of the last entry, which the checker had
already scanned, and the log continued 4 bytes after that end. A [second reader](test-changes.md#the-narrowed-excuses) accepted that change.
