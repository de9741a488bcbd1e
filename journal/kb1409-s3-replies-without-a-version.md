# S3 replies that named no version, or no time (KB1409, KB1406)

**Found by** an independent tester of 8636c883.

| Bug | How it showed | Cause |
|---|---|---|
| KB1409 | After a 404 of `GetObjectAttributes`, an unflagged cut had the reader's row and the deleted object | The wrapper took any 404 without a version id for a key that never existed. That holds only for a get or head. Successful replies about tags or ACLs were not recorded either |
| KB1406 | A copy from an old version, followed by that version's deletion, flagged all later cuts | The source was recorded without its time, so the agent could not tell that it was old. A copy from a version that never existed did the same |

**Fix.** `OperationKind` classifies each operation. One on a key reveals that key unless it is known not to, and so does each of its 4xx replies except 401, 408 and 429. The wrapper then looks up the key's
versions. A failed key of a batch deletion is looked up too. A version that a reply names without a time gets it from a HEAD request, and is not recorded if it does not exist. The Python wrapper does the same.

The agent cannot repair KB1406 for older wrappers: to it, an absent version without a time is what a lost write looks like.

**Cost.** One HEAD request or listing for those calls. Gets, heads and puts are unchanged.

**Tests.** `RevealingReplyTest`, and `OperationKindTest`, which fails if the SDK gains an operation that is not classified.
