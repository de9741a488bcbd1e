# KB130. A slow transfer never committed, and reported a false `CONFLICT`

**Found by** an independent test of the stand-ins.

**How it showed.** Over a link of 1 MB/s, a transfer of new keys was aborted ten times. A burst of 250,000 transfers completed 10% in 90 s, and one transfer of 40
shards with 3.6 MB each was refused.

**Cause.** Servers presumed every driver dead after 3 s. In a burst, each step also waited behind all earlier first steps. Prepares were kept in the heap with their values.

**Fix.** A repeated attempt asks for a lease of three times the last one's duration. It ends when the driver's connection closes or is silent for 3 s, so S3 holds. A
lease on the first attempt was rejected: during one server's outage it would keep rows on the others locked for a minute. A client runs a bounded window of
transfers for each set of servers. The values of a prepare over 64 KiB are read from the store when it commits. The tenth abort is `OVERLOADED`.

**A lost refusal** (KB30) came back as `CONFLICT`, which tells the caller of a transfer that its key exists. A transfer is exempt from call order, so its resent prepare is
now executed. Other writes get their original code while the server remembers it, and after a restart the documented `CONFLICT`.

**Tests.** `BlockedRequestsTest.transferWithASlowPrepareCommits`, `leaseEndsWhenItsDriverIsSilentOrDisconnected`, `transferAboveTheMemoryForPreparesCommits` and
`transfersBeyondTheWindowFailOnlyOnTheirOwnServers`; `ResendTest.transferWhoseRefusalWasLostReportsNoConflict`. The first used to block each sync until the transfer
was aborted, which no finite lease survives; it now takes 4 s for each, and also reads both rows. `sealedWriteStaysRefusedAfterALaterWrite` asserted the false code.

**Cost.** A transfer that takes over 3 s sends its rows twice.

The fix needs the new client library. With that of dffd5f36, a slow transfer still ends with the false `CONFLICT`, and applies no row.
