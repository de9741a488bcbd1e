# KB222: an acknowledgement confirmed a token whose dependency a clone had lost

**Found** by a review of the rules of a wait.

**Symptom.** A token names only its own work, so a consumer's token does not name the producer's row that went to a clone. Its wait timed out while the cuts were flagged, and
returned after `acknowledge`. After a break that ends a generation, the same token gets `HISTORY_BREAK`.

**Cause.** Only a reseeding or a promotion made a break refuse earlier tokens, and a copy's break has neither.

**Fix.** A token whose epoch is after the last closed cut of a copy's break, and not after its report, is `UNPROVEN`. Its own writes are saved, so it is no `HISTORY_BREAK`.

**Test.** `TokenRulesTest.acknowledgementConfirmsNoTokenFromTheTimeOfACopy`, which replaces a test that required `SAVED` for such a token.

**Cost.** Tokens of that time that depend on nothing lost are refused too. A later token can still depend on a lost write, as after a reseeding; `acknowledge` states that production is repaired.
