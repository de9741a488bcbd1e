# Second reading of the S3 read paths, the recovery ids and the rebuild's fence

The range is f9a7ff99..7efb98bc. **Everything here was only read: nothing was built or run.** No regression was found that loses data, gives an unclosed cut or
reports a too-low age in plain use.

## Leads, worst first

1. **The fix of KB2362 does not fence the rebuilt server's own shards** (`RebuildResolver`).
   A transfer has its decision on shard A and a prepare on shard B of the same server. Both prepares are shipped, and the decision is acknowledged but not shipped.
   The disk is lost before the driver first sends `RESOLVE` to B, or the driver is paused. The rebuild leaves both prepares open, and exits with 0.
   A first attempt is not refused as `SESSION_EXPIRED`, and the client tries to connect for 60 s. If the request arrives in the 3 s before the rebuilt server's recovery, B commits and A aborts.
   [Fixed](kb2362-late-commit-after-a-rebuild.md) since.
2. **A proxy that rewrites `Accept-Encoding` breaks every listing** (`VersionListing`). The request now has that header, which the SDK should sign like any other.
   A reverse proxy that clears it then causes a 403, so an upgrade would stop that backup. Confirmed and fixed as [KB2562](kb2562-signed-accept-encoding.md).
3. **An unshared recovery id can exclude two agreeing standbys** (KB2567, `PromotionHistory.confirms`). Standby 0 is partitioned, 1 restarts, and `recover` makes 1 store an id.
   It fails before 2 has that id. Then 0 and 2 promote, without a restart and so without any id. When 1 returns, each takes its own promotion for dropped,
   because `isDiskCurrent` is false without ids. This needs three faults, one of them within milliseconds.
4. **A hiding key excuses a real loss below it** (KB2564, `HiddenVersions.computeHiddenDigest`). If `a` is listed and `a/` no longer is, the old versions below `a/` count as hidden without a request for any of them.
   On AWS, which hides nothing, deleting all of those by id while `a` exists is no longer reported.
5. **An S3 spare now reads `ca_file` and `journal_properties_file` at its start** (KB2566, `SourceWarmUp`), and keeps that connection. If they are rotated and only the active process is restarted,
   the spare takes over with the old ones.

## Changed tests

| Test | Verdict |
|---|---|
| `VersionIndexTest.evictedVersionsBecomeUncertainAndNeverExcluded` | **Weaker.** `containsVersion` also finds evicted versions among the last 90,000 additions, so the main assertion always holds. It would pass if `evictBefore` did not raise `uncertainSecond`. It now asserts `copyVersions().isLost(version)` instead |
| `VersionListingTest` | As strict. The replaced test asserted a false loss. The new one forbids it, and still requires that a real one is found |
| `SourceRebuildTest` | Stricter. The split keeps every assertion. One new check is a sleep of 1 s, which an overloaded machine can pass wrongly |
| `AbsentStandbyScenarioTest` | Stricter: an expected failure now must pass, and the helper's defaults are unchanged |
| `ResendTest`, `BreakHoldTermsTest`, `HoldScheduleTest`, `LeaseLimitTest`, `LaggingNodeTest`, `StatusBuilderTest`, `VerifierTest`, `TestTrackers` | As strict: only signatures |
| `S3TrackerTest`, `SourceLossesTest`, `ClosureScenarioTest`, `MarkerWitnessScenarioTest`, `StandinFuzzTest`, the fakes, `ExternalSource`, `ExternalServer`, the golden bytes | Only additions |
| `CrosscutProcess`, `RunbookTest` | The same assertions and limits. Their processes now inherit the options of `scripts/test`, so only the latency tests run them with the product's compiler |

## Suspicions that were dropped

- A stale lookup cannot move a key's state back: `discardLookups` keeps only those that started after every version that the cut has gained.
- A snapshot's node for unreadable objects precedes the first proposal, which waits for the end of the base.
- The spool cannot deadlock in a large delta: each blob's transfer leaves the encoder with its record.
- `DroppedCutGuard` excludes no standby after an ordinary promotion or a rewind, because both keep `savedEpochs`.
- A spare's warm-up does not touch the active process's scratch file.
- Release 8636c883 has no `omitted_peers`, and the new fields of existing stored types have tags from 1000.

## Not read

The new test classes, except `UnreadableObjectTest` and `RebuiltTransferTest`; the Kafka and PostgreSQL connectors beyond what a spare calls; the Python wrapper beyond its nonce;
the SDK's and the HTTP client's sources; and the documentation. The agent's heap with a full index of 96 MB was not calculated.
