# KB208: the new client library gave unclosed cuts on an old cluster

2027-01-08. Found by an independent test of the fix of [KB123](kb123-forged-import-unorders.md), which caused it.

**Symptom.** On a cluster of dffd5f36, a scope's message landed in an unflagged cut without the row that another scope had imported. Waits for the process's token ended with a false `HISTORY_BREAK`.

**Cause.** Those stand-ins refuse `ImportCheck`, and the client ignored the refusal.

**Fix.** A stand-in announces `ImportCheck` in its reply to the handshake. Without that field the client sends no request, and fails each with `INVALID_REQUEST` and the remedy.

**Test.** `StandinClientTest.sendsNoRequestToAServerWithoutImportChecks`.

**Cost.** One more byte in that reply. The new library cannot use earlier stand-ins.

**What remains.** The library does not check the standbys' release. New stand-ins with standbys of dffd5f36 were not tested, and may still give the false `HISTORY_BREAK`.
