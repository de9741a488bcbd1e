# KB221: a full context dropped the proof of a lost write

**Found** by an independent test of the clients. A consumer imported 1,030 honest tokens while their service was down for a rollback, and then the token of a lost object.
The newest cut had the message without its object, unflagged.

**Cause.** A process kept 1,024 proofs of one source, and dropped each further import. It neither presented that proof nor sent it with a write.

**Fix.** It also keeps the last 1,024 imports that did not fit. It sends them with its next write, and presents them until their service has them.

**Test.** `CausalContextTest.importIntoAFullContextIsPresentedUntilItsServiceHasIt`. The size in `ProofCapacityTest` grows by those 1,024. The reproduction passes.

**Cost.** Up to 1,024 more proofs in memory and in each check. A proof is still dropped if 1,024 further connections are imported before the next write or check.

**Open.** `CausalContextTest.fullContextKeepsEveryImportUntilItsNextWrite` is an expected failure. Keeping every proof needs unbounded memory, or an import that blocks or fails.

**Fixed on 2027-01-09** by rule 22: the bound stays, and a [dropped proof](verify-imports-at-a-limit.md#dropped-proofs) makes the next write untracked.
`fullContextKeepsEveryImportUntilItsNextWriteOrReportsTheDrop` replaces the expected failure, which demanded unbounded memory.
