# KB35: a plain power loss could stop a stand-in

**Found by** the project's own records ([log-damage.md](log-damage.md#one-bit)), in simulation seeds.

**Cause.** Recovery judged the last entry by its content. About one torn entry of 128 KiB in 4,000 looks like a complete one with a flipped bit.

**Fix.** The synced position is now exact ([KB1](kb1-damage-passed-for-torn-write.md)), so whatever follows it was never acknowledged, and is removed.
The content still decides if `synced` is damaged, and at the first start on a log of an earlier release.

**Test.** `SyncedPositionTest.removesAnUnsyncedEntryThatIsOneBitFromValid` threw `DamagedLogException` without the fix. There is no case on real processes.

**Cost.** That of KB1.

**An independent test of the fix** read it and ran the upgrade in [KB1](kb1-damage-passed-for-torn-write.md), without a find. It tore no write.
