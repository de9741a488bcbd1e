# KB21: the age after a loss that nobody has seen

**Found** in the project's own records. Status was `healthy` and fresh, although an unnoticed rollback or a clone had kept acknowledged writes out of every cut.

**Cause and fix.** No backup node had evidence. If any write depends on a lost one, the [fix of KB11](kb11-write-dependencies.md) now stops the cuts, so
that the age grows, until a break shows the loss. `DependencyScenarioTest` checks that order.

**The remainder has no fix.** Let a host acknowledge write W while its messages to all backup nodes are delayed; P5 forbids it to wait for them. Its client exits without another
request. The host then returns to a snapshot from before W, or is replaced by an identical copy, and the delayed messages are lost. In a second execution, W's request never arrives, and all else
is equal. Every remaining process has the same state and input in both, and so reports the same age. A growing age violates P4 in the second
execution, which is an ordinary reboot, and a small one is too low in the first. The expected failure is in `CloneIsolationScenarioTest`.

**Scope of the proof.** It assumes only P4, P5 and that messages can be delayed, so it covers any protocol. A witness in the primary region does not escape it, because P5 forbids waiting for an unreachable one.
A copy whose original still runs unseen is covered too: no backup node's input differs. The proof does not cover a copy that a backup node could tell from its original, which is [KB17](kb17-clone-becomes-writer.md).
