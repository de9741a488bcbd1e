# KB241: one failed write discarded fingerprints and dependencies

**Found by** simulation seed 7400135 at f0323db5.

**Symptom.** After a failed fsync and a dropped backlog, the wait for a saved write was `UNPROVEN`. A full disk has the same effect, and is itself a cause of dropped backlogs.

**Cause.** When `FingerprintArchive` could not write a file, it skipped to the end of the log. A seeding ships only the commits after the last gap, so every earlier write became unprovable.

**Fix.** The files stay in memory, and each trim tries to write them and the dependencies again. The trim does not wait for that, because it may be what frees the space.

**Tests.** `FingerprintArchiveTest`, with a failed sync and with a full disk. Both fail without the fix. The seed passes at f0323db5 with only this change, and still has the failed write.

**Cost.** Up to 1.1 MB of memory while writes fail.

**What remains** belongs to [KB61](kb61-seeded-write-unproven.md): a service that ends before any repetition has succeeded still leaves a gap. An independent test
on real processes filled the disk during an outage of the standbys. With an idle service, all four earlier tokens were confirmed after the seeding. Under writes the service exited, and three were `UNPROVEN`.
