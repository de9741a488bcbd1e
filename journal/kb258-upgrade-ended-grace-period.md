# KB258: an upgrade after a promotion ended the grace periods

**Found by** an independent test of upgrades, on real processes.

**Symptom.** Standbys of dffd5f36 that had committed a promotion were upgraded one at a time. A released cut then expired after 60 s instead of an hour,
even with the fix of [KB232](kb232-recovered-grace-period.md).

**Cause.** The two releases computed different retention versions from one log. An upgraded member copied the promotion into `Retention.Policy`, and counted that as a change.
Its version reached the store of the old leader, which concluded that its log was lost. That release's `RecoverRetention` replaces every lease by one of 60 s.

**Fix.** A promotion raises the version only if its log entry has `updatesRetention`, which leaders of protocol 4 set. Any other promotion, from a snapshot or an entry,
joins the next version that has another cause.

**Test.** `CatalogUpgradeTest`. The cases for a snapshot and for a log entry fail without the fix.

**Cost.** One field, which older members ignore. Until the floor, a hold or a lease changes, a promotion by an earlier release is only in the catalog log, as it was in that release.

**Limit, from reading the code.** A member of protocol 3 still has KB232. It can show if `promote` or `recover` runs under an upgraded leader, and an old member is elected
before the retention changes again.
