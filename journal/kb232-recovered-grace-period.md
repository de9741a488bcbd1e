# KB232: a recovered catalog log shortened the grace period

**Found by** reading the catalog's state machine, and shown in the simulator only.

**How it showed.** After the catalog logs were lost, a released cut expired in 60 s instead of up to an hour.

**Cause.** The stores have only the leased epochs. `RecoverRetention` gave each a lease that waits 60 s for its owner, and a released hold has none.

**Fix.** Each leased cut that is not held, and could expire within a grace period, also gets a new grace period.

**Test.** `ProtectionExpiryTest.gracePeriodSurvivesTheLossOfAllCatalogLogs`.

**Cost.** After such a recovery, an old cut that a restore or a lagging follower had leased stays for up to an hour. A catalog member of protocol 3 applies the
command without the grace period; that mix was not tested.

**Open.** An upgraded leader's `promote` or `recover` raises the retention version, which a member of protocol 3 takes for a lost log once it leads ([KB258](kb258-upgrade-ended-grace-period.md)).
The leader does not know the release of an absent member. Without that version, a promotion would not survive the loss of the logs, so no fix was built.
`CatalogUpgradeTest.promotionBesideAMemberOfProtocol3KeepsTheRetentionVersion` is the expected failure. It shows the raised version, and does not run the earlier release.

**Closed on 2027-01-09.** Nodes refuse every protocol below 5, so no such member joins an upgraded leader. `memberOfProtocol3TakesNoPartInTheCatalogLog` replaces the expected failure.
