# KB168: two directories owned one timeline

**Found by** an independent test of the standbys.

**Symptom.** The directory of a killed `promote` was copied. Both were promoted to timeline 2, and both commands exited with 0.

**Cause.** A directory was identified only by a random id in one of its files.

**Fix.** The id is stored with the directory's inode number, and a directory with another number gets a new id. A disk snapshot keeps both, so an
unfinished directory must also have the host name and path that the catalog has committed. A finished one may be renamed.

**Test.** `PromotionSafetyTest.copyOfAnUnfinishedPromotionDoesNotOwnTheTimeline`; without the fix the copy is promoted. The case and its control pass.

**Cost.** An optional field in `promotion`. If the host name, path or inode changes between the commit and the end of `promote`, the repetition exits with 1. The
operator must undo the change, or use `--from-timeline`.

**Limit.** A clone of the whole host cannot be told from its original, and a copy of a finished directory starts without `promote`. Both are
clones of production, which [one writer](protocol-details.md#one-writer-for-each-source) covers.
