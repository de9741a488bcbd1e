# KB185: uploads made tokens incomplete

**Found by** an independent test of the clients, stand-ins and connectors. A process uploaded about 200 objects a second beside another writer. The
wait for its first token was `UNPROVEN` in 3 of 4 runs, as was that of a scope with 600 uploads.

**Cause.** Each upload and download has its own connection, and so added a proof. The checks every 25 ms start only after the first export.

**Fix.** A separate context observes those connections. The commit or the lookup on the shared connection names the object. A failed download imports
that context, because `DOWNLOAD_LOST` reveals a write.

**Test.** `TransferProofsTest` found more than one proof without the fix.

**Rerun.** A process after 3,000 uploads and a scope after 600 are confirmed.

**Cost.** None.
