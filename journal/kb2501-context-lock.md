# KB2501: the process's context limited a producer to a few thousand records a second

**Found by** the [load test of the wrappers](wrapper-speed.md), and independently by the benchmark on real services. With 40 shards and 64 partitions, a process sent 9,500 of 30,000 messages a second.

**Cause.** Under the context's lock, each send sorted over a hundred dependencies, and each acknowledgement visited them three times. Slow acknowledgements then enlarged the tokens.
A slow write also carried again an item that its journal had already replaced, and a consumer took the lock for the token of each record.

**Fix.** `DependencyLog` orders a context's dependencies by version. A write copies its arrays, and sorts and encodes them outside the lock, once for all writes of that version.
An acknowledgement removes a prefix, unless a newer one of its destination has. A consumer merges a partition's tokens before it takes the lock.

**Tests.** In `CarriedDependenciesTest`: `acknowledgementsOfOneBatchVisitItsTokenOnce`, `writesShareAnEncodingUntilTheirTokenChanges` and `dependencyThatItsOwnLogHasReplacedIsNotCarriedByASlowerWrite`; and `DependencyLogTest`.
The mutant `rule-24-replace-newer-position` was rewritten for the new classes. It removes the same positions, and seed 6 catches it with the same message as before the rewrite.
