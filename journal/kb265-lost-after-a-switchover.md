# KB265: a read of a sealed service was called lost

**Found by** an independent test of the core, in a planned switchover under load: 139 waits ended as `LOST`, although the final cut had every write.

**Cause.** `TokenRules` compared only the token's epoch with the final cut. A sealed service still places markers, so its replies have later epochs.

**Fix.** The proofs decide. A complete token whose proofs are all in the final cut is confirmed under the usual rules for flags and lost cuts. One absent proof gives `LOST`, and so does
a token whose proofs cannot be checked at all: it is incomplete, precedes a reseed, or its final cut has expired.

**Test.** `TokenRulesTest.proofsDecideAboutAReadAfterTheFinalCut` and `lostOrFlaggedFinalCutConfirmsNoLaterRead`, which fail without the fix. The other cases of that class now give a token above
the newest cut the verdict `ABSENT`; it was never read before.

**Cost.** `LOST` needs an answer of the source's replica group. Without one, the wait times out.
