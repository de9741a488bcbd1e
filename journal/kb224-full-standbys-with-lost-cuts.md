# KB224: full standbys do not resume while their newest cuts are lost (open)

**Found by** an independent test of the standbys.

**How it shows.** The standbys are full, and one row is damaged on all three. No cut is saved after the retention has passed. A higher limit resumed the backup.

**Cause.** The floor stays at the newest intact cut until a later intact cut is saved (rule 14). That cut needs space, which only the floor frees. The automatic reseed
waits for a floor at the watermark.

**Not fixed, and not attempted.** The catalog could hold the newest intact cut and let the floor pass the lost ones. The damaged source then has no base at the floor, so
`ExpiryRules` would also have to delete its deltas without one. That deletes saved cuts on a report of loss, which [ends when a copy returns](lost-cuts.md).

**Test.** `DamagedExpiryScenarioTest.fullStandbysResumeAlthoughTheirNewestCutsAreLost` is expected to fail. `fullStandbysResumeAfterExpiry` is its control.
