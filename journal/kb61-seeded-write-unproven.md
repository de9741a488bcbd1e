# KB61: a saved write was `UNPROVEN` after a seeding

**Found** in the project's own records, and in plain use by an independent test: a payment that the promoted services took before their backup started.

**Cause.** A base has no fingerprints, and the first delta's index started at the snapshot.

**Fix.** That index starts with up to 65,536 earlier commits, from the service's archive of fingerprints and its log. This also covers the writes of a gap.

**Test.** `DependencyScenarioTest.seededPaymentIsProvenAndFlagsNoCut`, with and without a trimmed log.

**Cost.** Up to 1 MiB in one manifest for each seeding, and a read of the log that the archive has not reached, normally at most 4,096 blocks.

**What remains.** A fingerprint that has expired with its cut, or that 65,536 commits follow before a seeding. The same limit within one epoch
was [removed later](unpreventable-cases.md#kb61-a-saved-write-is-unproven). The run alone proves nothing, because a snapshot with memory keeps it.

Some limit is unavoidable. A token is fixed when it is exported, so it has no witness for a later digest of the log. To tell it from the token of a lost commit at the same position, somebody must keep
data for each commit, and that must expire. `UNPROVEN` is the safe verdict then. A further cause was [KB241](kb241-archive-write-failure.md).
