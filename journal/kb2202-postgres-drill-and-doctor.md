# KB2202, KB1504, KB1503: wrong reports about PostgreSQL sources

| Bug | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| KB2202: a publication of all tables failed every drill, without a cause | A tester of the code after 8636c883 | The drill updated a table without a key, and quoted only the log's end | It inserts, and quotes from the first error | `RestoreTest.drillScansEveryDatabaseAndFindsAReplayThatEndsEarly` |
| KB1504: `doctor` exited with 0 while a listed server was unreachable | An independent tester of 8636c883 | That finding was a warning, so that the agent starts | It has the severity `unreachable`, which fails only `doctor` | `InspectionTest` |
| KB1503: `promote` said that the services accept writes, and `local up` that a restored copy was ready | An independent tester of 8636c883 | No command runs PostgreSQL, and the reports assumed stand-ins | `promote` and `restore` print each copy's start command, and `local up` fails if it has nothing to start | `PostgresBackupTest` |

`doctor` also reports a role or database whose `synchronous_commit` can lose commits.

**KB1706.** `pg_ctl start` returns when a recovery without `hot_standby` begins. With `hot_standby`, it would return once the base backup is consistent, and serve reads from before the cut. So the copy is unchanged, and the documented procedure
waits for the recovery, and fails if the server exits.
