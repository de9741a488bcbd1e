# KB150. An invalid key file stopped the wait endpoints

**Found by** an independent test of certificate changes.

**How it showed.** With a key file that others could read, all waits timed out while status was `healthy`.

**Cause.** The wait endpoint and the dashboard create their catalog client on first use, and that loaded the files again instead of keeping the last valid ones.

**Fix.** Both pass it the credentials that they have, and reload those every second. A valid `trust.pem` now also applies there while the key file is invalid.

**Test.** `WaitEndpointFaultTest`.

**Cost.** None.
