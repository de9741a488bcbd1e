# KB202: a process's token named a write but did not order it

2027-01-08. Found by an independent test of the fix of [KB123](kb123-forged-import-unorders.md), which caused it.

**Symptom.** A scope imported a row's token, and its process exported its own. The importer's message landed in an unflagged cut without the row. dffd5f36 documents that scopes share the timestamp, and ordered it.

**Cause.** The process's token had the import's proofs at once, but its timestamp only after a service had verified it.

**Fix.** A token also carries the 7 greatest unverified imports of its process, and its importer presents them like those of its own scopes. Each is encoded as a repetition of the last proof, which dffd5f36 accepts.
Raising the token's timestamp instead would bring back KB123, for good in a process that calls no service.

**Test.** `ScopeImportTokenTest.tokenOfTheProcessCarriesTheImportOfItsScope` found no import in the importer without the fix. On real processes the message moved from epoch 220, before its row's 228, into its row's epoch.
An importer and the standbys of dffd5f36 parsed such tokens.

**Cost.** About 50 characters for each unverified import in a token. `CausalToken` has one more component, and keeps its constructors.

**What remains.** An empty token has no proof to repeat, so it repeats a placeholder. An importer of dffd5f36 keeps that as a proof, and the standbys drop it again.
A token whose imports do not fit beside its proofs is incomplete. Both have a test in `ScopeImportTokenTest`.

Seven greater forged imports still displace an authentic one (`tokenOfAnotherScopeCarriesAnImportBelowSevenForgedOnes`, an expected failure), and an importer of dffd5f36 ignores the
imports. A client cannot tell a forged import from an authentic one. So a token of bounded size must drop some import, or carry a greater one as its timestamp, which lets a forged cookie fail other
work again. The importing scope's own token is always right.

**Since 2027-01-09** forged imports displace none, because they are [verified at a limit](verify-imports-at-a-limit.md).
