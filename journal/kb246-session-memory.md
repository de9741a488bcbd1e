# KB246: a session kept the memory of its largest burst

**Found** as a lead in a review, and reproduced by a unit test.

**Symptom.** 100 sessions with one pending write each exhausted a heap of 48 MB, because each had once had 200,000.

**Cause.** The cache of sessions bounds the number of outcomes, but their lists kept their capacity.

**Fix.** A list is trimmed when it drops over 1,024 outcomes at once.

**Test.** `SessionOutcomesTest.releasesTheMemoryOfAnAcknowledgedBurst`, which fails without the fix.

**Cost.** One more copy of the remaining references at that time.
