# KB115: `promote` accepted a damaged warm copy

**Found by** an independent test of the operator's tools.

**Symptom.** After one flipped bit in the warm copy, `promote` exited with 0, and the promoted receipt was unreadable although three standbys
had it. A resumed restore did the same.

**Cause.** Data was verified only on its way to the disk. Nothing read it again.

**Fix.** Before its first cut, a promotion or resumed restore reads every record and blob that an earlier process stored (`SourceVerifier`).
A damaged source is deleted and restored again, before the fence. A blob counts as damaged only if the applied cut still names it, because a
kill can lose a batch that has already deleted the blobs that it replaces. A run that finds the final cut recorded but no configuration verifies the data and
its byte count too. It can only refuse, since transactions may be resolved by then.

Connectors get `SourceWriter.verifyRecords` and `verifyBlob`, which do nothing by default; their streams are scanned in any case.

**Tests.** `DamagedCopyTest` (all five kinds of damage fail without the fix), `PromotionSafetyTest.damagedObjectOfTheWarmCopyIsFetchedAgain`
(`dump` fails a checksum) and `unfinishedPromotionWithADamagedObjectIsNotFinished` (exit code 0). The case and its control pass.

**Cost.** A promotion now reads the whole warm copy, so its time grows with the data. A planned switchover does that before the seal. One
damaged byte costs a cold restore of its source. In one run of `scripts/benchmark-follow 13` (2.05 GB, 32 cores, load average about 85),
`promote` took 7.4 s with the start of the services. The old code was not run beside it; [earlier runs](promotion.md#time) at such loads took 4.8 to 6.6 s.

**An independent test of the fix** promoted a warm copy while the follower of dffd5f36 that had written it was running, with two of three standbys
upgraded. Its 5,764 records equalled a cold restore. Deleting, truncating and flipping a bit in each kind of file found
[KB205](kb205-missing-files-in-a-warm-copy.md).
