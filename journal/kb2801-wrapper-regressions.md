# KB2801 to KB2803: what a second tester found in the PostgreSQL fixes

**Found by** an independent tester of [the wrappers' fix](kb1005-scripts-and-procedures.md), which caused the first two, and of [the estimates](kb2565-estimated-sequences.md). None was in a release.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| KB2801 | A procedure that commits ran partly twice | An apostrophe or `--` in another kind of quoting hid its `COMMIT` | Strings and comments are ignored only in PL/pgSQL without such quoting or nested comments |
| KB2802 | A script failed if it changed its role after a `LOCK`, or created a logical slot | Its leading statements ran again under that role; the wrapper had assigned a transaction id | The wrapper does not begin those scripts, which count as untracked as before |
| KB2803 | A known unlogged sequence was reset after `ALLOW_CONNECTIONS false` or `IS_TEMPLATE true` | Such a database counted as dropped | It keeps its estimates |

**Tests.** `SqlCommandTest`, `TrackingDataSourceTest.begunScriptHasTheDriversWarningsAndTransactionState`, `test_servers.py` and `SequenceReaderTest`. The logical slot has only the tester's script.

**What remains.** A script that creates a logical slot through a function of its own fails.

**Expected failure.** `SqlScriptTest.scriptCreatesALogicalSlotThroughAFunction`.
