# KB2202, KB1504: wrong verdicts of `drill` and `doctor`

| Bug | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| KB2202: a publication of all tables failed every drill, without a cause | A tester of the code after 8636c883 | The drill updated a table without a key, and quoted only the log's end | It inserts, and quotes from the first error | `RestoreTest.drillScansEveryDatabaseAndFindsAReplayThatEndsEarly` |
| KB1504: `doctor` exited with 0 while a listed server was unreachable | An independent tester of 8636c883 | That finding was a warning, so that the agent starts | It has the severity `unreachable`, which fails only `doctor` | `InspectionTest` |

`doctor` also reports a role or database whose `synchronous_commit` can lose commits.
