# Kafka markers of 8636c883 no longer decoded (KB2331)

**Found by** an independent tester of the fixes. After an upgrade, the agent failed every verification of its last marker, and `restore` refused each earlier cut.

**Cause.** Each partition gained its `LeaderHistory` without a new version, and the test's pinned bytes were changed with it.

**Fix.** That form is version 2, and version 1 is read with unknown leaders. A state without any known leader is still written as version 1, because a new agent can have to ship the rest of an earlier one's delta,
which includes the state.

**Test.** `CutCodecTest` has the bytes of both versions.
