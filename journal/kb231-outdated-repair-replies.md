# KB231: outdated repair replies counted as proof of a loss

**Found by** reading `LostHolds`, and shown in a unit test only. No run has lost a cut to it.

**Cause.** A peer's reply without a frame counted until a reply had one. A node without space sends no request. So three such nodes that each lacked a different
frame could delete the rest of a held cut, on replies from before the damage.

**Fix.** Such a reply counts for 3 s. `ExpiryRules` also ignores a lost base that a repair has made buildable since.

**Test.** `RepairerTest.outdatedRepliesWithoutFramesProveNoLoss`.

**Cost.** A node that has also used its allowance for repair deletes nothing until it gets space, or the hold is released.
