# KB2841: a group's offset was ahead of an object

**Found by** an independent tester, on processes. An application polled, put an object through the wrapper, and called `commitSync`. An unflagged cut had the offset without the object.

**Cause.** A commit stores no token, and joins a cut one epoch late. That covers each effect that a log had before the commit. A put journals its version without waiting, so its entry can be later.

**Fix.** Each explicit commit of both tracked consumers first calls `DependencyContext.storeItems`, which journals the context's versions and waits, as `exportWaitToken` does. It skips those of its last call, because a read stays in the context. With automatic commits, Java's `poll` calls it too.

**Tests.** `KafkaClientTest.eachCommitJournalsTheNewItemsOfItsContext`, and a case of `test_kafka.py`. Both failed before. They have a fake journal, and check no cut. `pollJournalsTheItemsOnlyWithAutomaticCommits` has the poll.
The tester's Java case with explicit commits had 3 wrong cuts of 4 before the fix, and none of 4 after it.

**Cost.** One Kafka write before such a commit, also an asynchronous one, and outside its timeout. If the journal is unavailable, the first waits 2 s.

**What remains.** The offset can still be ahead after an automatic commit in Python, or in Java's `close` or `unsubscribe`, while the journal is unavailable, for a version that the context has only imported, or if a write to a topic that is not backed up has replaced the version in the context.
