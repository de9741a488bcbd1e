# KB1048: an object above 1 MiB was read three times

**Found by** reading, when the S3 connector was written.

**Symptom.** A burst of large objects used 37% of the link, and the loss window grew by 0.7 s each second. The server sent 2.8 bytes for each shipped byte.

**Cause.** The cursor downloaded the object for the SHA-256 of its record. S3 has no checksum of a range, so `BlobReader` downloaded it again to derive one for each chunk,
and a third time to ship it. Both did so in serial requests of 256 KiB, on the thread of the closure rounds.

**Fix.** The first download also computes each chunk's CRC32C, and writes a temporary file (`SpooledBlob`). The session ships from that file on a thread of its own.
Seedings do the same. The options and figures are in [large-objects-and-backlogs](large-objects-and-backlogs.md).

**Tests.** `ReadAheadTest` counts the server's bytes. `SpooledBlobsTest` checks that the agent reads no chunk from the server, unless the spool fails.

**Cost.** Disk space on the agent's host, or memory if `java.io.tmpdir` is a tmpfs.

**Not solved.** A cut still waits for each of its objects, and shipping starts only after an object's whole download.
