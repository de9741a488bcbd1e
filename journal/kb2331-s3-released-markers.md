# S3 markers of 8636c883 did not decode (KB2331)

**Found by** an independent tester. After an upgrade from 8636c883, the agent failed to verify its marker for ever, and no saved cut of a bucket could be restored.

**Cause.** A later change appended the stream ids and the newest version to the position, and inserted the newest version into the marker topic's nodes. Both kept the version 1. The test with literal bytes was
changed with them, so it pinned nothing.

**Fix.** A position of 41 bytes is read without those fields. Format 1 of a node is again the released layout, and all new nodes have format 2. A cut of the earlier release names no stream ids, so it confirms no wait for an object.

**Test.** `ReleasedFormatsTest`, whose bytes come from that commit's encoders.
