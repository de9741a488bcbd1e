# KB261: `promote` deleted the last copy of dropped writes

**Found by** an independent test of `--accept-loss-after`, on real processes.

**Symptom.** That option tells the operator to keep a warm copy that has the dropped writes. A later `promote` into that directory exited with 0, and replaced them.

**Cause.** A restore deletes each source whose progress its plan does not pass through. That is right after a reseed or a compaction, but nothing checked that the backup had ever included the data.

**Fix.** `WarmCopyGuard` refuses a copy with a generation that the standbys do not know, or with data after the last cut that they saved of its timeline. `promote` checks before the fence.
`follow` checks at its start, and whenever the backup id or the timeline changes or the watermark decreases. This also covers a copy that is ahead after `recover --without`.

**Test.** `DamageTest.promotesTheNewestIntactCutIfTheLossIsAccepted` got exit code 0 without the fix.

**Cost.** `follow` reads the watermark once more for each cut. A source whose progress is unreadable is not protected.
