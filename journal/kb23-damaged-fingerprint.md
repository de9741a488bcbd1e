# KB23: a damaged fingerprint flagged intact cuts

**Found by** the project's own records, and shown on real processes by an independent test.

**Symptom.** One flipped bit in a log made an honest proof report a loss.

**Cause.** The service and its archive read fingerprints without their checksums.

**Fix.** A mismatch proves a loss only if the block's checksum is valid, and the archive verifies each block.

**Test.** `DamagedFingerprintTest.damagedFingerprintInTheLogReportsNoLoss` was an expected failure before. It now expects one unconfirmed entry, which only a saved cut can turn into a report.

**Cost.** The archive reads whole blocks. An authentic mismatch costs a pass over one segment's headers.
