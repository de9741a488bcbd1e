# KB1064: two faults of the client libraries after a close or a full heap

**Found by** reading, in a review of the client libraries.

| Fault | Fix | Test |
|---|---|---|
| `StandbyPoller.sendBatch` counted a request before it started it. If the start threw, as with a full heap, the slot and its waits were never finished. After 88 such failures no wait was sent again | The start is a stage of the request's future | `StandbyPollerTest.requestThatCannotStartFailsItsPollsAndFreesItsSlot` |
| `ServerSession` failed requests under its lock if `close` raced with the opening of a stream. An application's callback that waited for another thread's request would deadlock | It fails them after releasing the lock | None. The session has no hook between the reply and the lock, so the race was not forced |
