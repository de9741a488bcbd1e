# KB282: slow syncs on all standbys raise the window above 1 s

**Found by** `TightDiskScenarioTest.storesNewDataWhileCompactionUsesItsReserve`, which allows 150 of 3,000 samples above 1 s. It had 170 after the fixes of KB272 and KB275, and 39 at 794c9a23. **Open.**

**A wrong guess** was a regression. Those fixes changed the seed's schedule, and other seeds fail as often without them:

| Commit | Seeds of 48 above 150 | Median | Most |
|---|---|---|---|
| 794c9a23 | 5 | 77 | 222 |
| bea917c5 | 4 | 84 | 216 |
| 26a3fcf1 | 6 | 75 | 228 |

**Cause.** Not traced. A hypothesis: a cut needs several syncs in sequence, and the test's small segments add those of rolling and deleting them.

**No fix was built.**

**Test.** The same case, with its limits, workload and seed, is an expected failure. Its other assertions still apply, and a new one requires 90% of the samples to be fresh.
Most schedules pass, so a later change can make it pass without fixing anything. Judge a fix by many seeds.
