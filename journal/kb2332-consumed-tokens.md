# KB2332: reading a consumed record's token loses records, and enlarges others

**Found by** a tester of the fix for [KB1303](kb1303-carried-dependencies.md), which caused both.

| Symptom | Cause | Fix |
|---|---|---|
| Python's `consume` raised an error and dropped its batch if one header name was not UTF-8 | The driver decodes the names only when the wrapper asks for them | That record's token is skipped. Its position is still added |
| A consumer that forwarded records with S3 receipts sent tokens of up to 16 KB, and its log was 2.6 times as large | Each send had the items of the whole poll, until the first acknowledgement | Items that other contexts have carried are limited to the newest 1 KiB |

**Tests.** `test_kafka.py`, `test_tokens.py` and `CarriedDependenciesTest`.

**Cost.** An older item of a record in a topic that is not backed up is dropped, and the reader's write counts as untracked. `createContext(record)` applies that limit to one record.
