# KB176. A promoted directory accepted a file that moved keys

**Found by** an independent test of the operator's tools.

**How it showed.** A shard was appended to the promoted file before the first start. Status was `healthy`, and reads found 27 of 100 rows.

**Cause.** A restore wrote no `routing` file, so the first start had nothing to compare.

**Fix.** `StandinRestoreTarget.completeRestore` stores the routing before the identity.

**Tests.** `RestoredServicesTest.firstStartRefusesAFileThatMovesKeys` failed without the fix. The case passes.

**Cost.** A directory that an earlier release restored and that has never started is not protected.
