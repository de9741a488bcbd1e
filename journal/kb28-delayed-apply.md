# KB28: a delayed duplicate of `topology apply` restarted an aborted move

**Found by** a design review.

**Symptom.** A `DefineSources` that arrived after a later apply set the target group again.

**Cause.** The request had no version.

**Fix.** It names the epoch of the topology that the command last saw, and applies only to that one. The command repeats it with each newer topology.

**Test.** `DuplicateDefinitionTest`, an expected failure before the fix. Its request now has that epoch, as the command's has.

**Cost.** One field, which a coordinator of protocol 3 ignores. An apply that races with another change takes 100 ms longer.
