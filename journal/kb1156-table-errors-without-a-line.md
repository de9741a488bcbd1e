# KB1156: an error in a source's table names no line

**Found by** an independent tester of 8636c883.

**Symptom.** A gap in `streams`, or `retention` for a database, gave a message with the file but no line. One named no key, and the other `retention_s`, which the file lacked.

**Cause.** Connectors compared their tables after the file had been parsed, when its text was gone, and threw errors without a key path. Kafka's and S3's checks did the same.

**Fix.** `ConfigFiles.readWithValidSources` runs those checks inside the parser, and each names its key. `InvalidKeyException` is now a `UsageException`, so a caller without a file still exits with 2.

**Test.** `CertificateCommandsTest.errorInAStandinTableNamesItsLineAndKey`.
