# KB66. A test asserted a bug

**Found by** the project's own records.

**How it showed.** A test in `CoordinatorLogLossScenarioTest` passed only while an epoch could get a second record (KB19).

**Cause.** It expected the checker's error.

**Fix and test.** `epochGetsNoSecondRecordWhileAnUnreachableStandbyHasTheFirst` asserts that there is no error, and is an expected failure.
It passes since the [fix of KB19](kb19-second-epoch-record.md).

**Second reader.** An independent reading found it as strict: the seed, the faults and the duration are unchanged, and the expected message
is narrower. Once KB19 is fixed, it should also await a fresh cut, and the checker's rule will need another test. The loosening of
`EpochRecordChecker` in d82e2435 was not part of this change or this reading.
