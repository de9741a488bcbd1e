# KB2841: a group's offset was ahead of an object

**Found by** an independent tester, on processes. An application polled, put an object through the wrapper, and called `commitSync`. An unflagged cut had the offset without the object.

**Cause.** A commit stores no token, and joins a cut one epoch late. That covers each effect that a log had before the commit. A put journals its version without waiting, so its entry can be later.

**Fix.** Each explicit commit of both tracked consumers first calls `DependencyContext.storeItems`, which journals the context's versions and waits, as `exportWaitToken` does. It skips those of its last call, because a read stays in the context. So do Python's `store_offsets`, and with automatic commits Java's `poll`, `unsubscribe` and `close`.

**Tests.** `KafkaClientTest.eachCommitJournalsTheNewItemsOfItsContext`, and a case of `test_kafka.py`. Both failed before. They have a fake journal, and check no cut. `callsThatCommitAutomaticallyJournalTheItemsFirst` has the automatic ones, which no run on processes has checked.
The tester's Java case with explicit commits had 3 wrong cuts of 4 before the fix, and none of 4 after it.

**Cost.** One Kafka write before such a commit, also an asynchronous one, and outside its timeout. If the journal is unavailable, the first waits 2 s.

**What remains.** The offset can still be ahead while the journal is unavailable, for a version that the context has only imported, or if a write to a topic that is not backed up has replaced the version in the context.

`close(CloseOptions)` is not overridden: kafka-clients 4.0 lacks that class, so reflection on the wrapper would fail there. `closeWithOptionsJournalsTheItemsFirst` is expected to fail.
Python's automatic offset store records an offset before the application has the message, so that offset can be ahead in production too.
