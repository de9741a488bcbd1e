# KB65: documents contradicted each other

**Found by** a review that listed every promise, and 16 pairs of statements that disagree.

| Topic | Resolution |
|---|---|
| Exceptions to P5; a draining backlog | The guarantees list all exceptions, and the runbook names KB58. KB34 and KB58 stay open |
| The age after paused standbys; unclosed, unflagged cuts | Code changed ([KB20](kb20-paused-quorum.md), [KB11](kb11-write-dependencies.md)). What remains is in the known issues |
| Compaction as the first reader of damage; waits for flagged cuts; `SavedCut.flagged` | Code changed (KB5, [KB62](kb062-flagged-cuts-accepted.md)) |
| A spare takes 10 s for an agent that uses the CPU without responding | [Partly fixed](kb65-spinning-agent.md). The guarantees state the rest |
| A rebooted host; `--from`; call order; exit codes 2 and 3; replacing a host; both `identity` files | The weaker statement was the true one, and each place now has it |
| An incompatible build named 1.0.0 | The version is 2.0.0 |

No test covers these texts, apart from `CliReferenceTest`.
