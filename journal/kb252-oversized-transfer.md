# KB252: a transfer that could never fit was told to retry

**Found by** an independent test of the clients. One transfer of 550,000 small rows on 40 shards always got `OVERLOADED` from an idle server.

**Cause.** Its own prepares filled the server's 128 MiB for unfinished transfers. That limit was undocumented.

**Fix.** The server tells that case from overload, and answers `INVALID_REQUEST` with the limit and the remedy. docs/guides/client.md states it.
Admitting the transfer was rejected, because its locks could then exhaust the heap.

**Test.** `OversizedTransferTest`.

**Cost.** None. Such a transfer still has to be split.
