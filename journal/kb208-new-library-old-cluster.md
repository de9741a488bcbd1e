# KB208: the new client library gave unclosed cuts on an old cluster

2027-01-08. Found by an independent test of the fix of [KB123](kb123-forged-import-unorders.md), which caused it.

**Symptom.** On a cluster of dffd5f36, a scope's message landed in an unflagged cut without the row that another scope had imported. Waits for the process's token ended with a false `HISTORY_BREAK`.

**Cause.** Those stand-ins refuse `ImportCheck`, and the client ignored the refusal.

**Fix.** A stand-in announces `ImportCheck` in its reply to the handshake. Without that field the client sends no request, and fails each with `INVALID_REQUEST` and the remedy.

**Test.** `StandinClientTest.sendsNoRequestToAServerWithoutImportChecks`.

**Cost.** One more byte in that reply. The new library cannot use earlier stand-ins.

**A second cause.** A process's token names the imports of its scopes before its timestamp covers them. Standbys of dffd5f36 await only the timestamp's epoch, and take
a later proof for a lost write. `SavedCutClient` now sends such a token with the greatest epoch of its proofs, which today's standbys compute themselves.

`SavedCutClientTest.requestHasTheEpochOfAnUnverifiedImport` fails without that. On a real cluster of dffd5f36, 9 of 10 such waits ended with `HISTORY_BREAK` before, and all 10 were confirmed after.
A program that posts tokens to the wait endpoint itself still needs the documented order: the standbys before the libraries.
