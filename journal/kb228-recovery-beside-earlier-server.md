# KB228: an upgraded database server could not abort a transfer beside an earlier one

**Found by** an independent test of the stand-ins during an upgrade.

**Symptom.** An abandoned transfer blocked its key and every scan of the shard until the server with its decision was upgraded.

**Cause.** The fix of [KB208](kb208-new-library-old-cluster.md) made the client refuse earlier servers, and a server resolves transfers with that client.

**Fix.** The recovery client, which has no scopes, accepts an earlier server and sends it no dependencies.

**Test.** `StandinClientTest.recoveryClientWritesToAServerWithoutImportChecks`, and the case on real processes of both builds.

**Cost.** None.
