# KB32. A host with a hung disk kept the votes

**Found by** the project's own records.

**How it showed.** Its replacement waited indefinitely.

**Cause.** Only an error started a `VoteWithdrawal`.

**Fix.** A stalled source thread does too. The writer's report names the replacement's takeover file.

**Test.** `AgentRecoveryScenarioTest.replacementHostTakesOverFromAHostWhoseDiskHangs`. It and the reproduction on real processes gained one step: they
create the takeover file that the product names.

**Cost and limits.** The replacement needs the [confirmation](kb17-clone-becomes-writer.md).
