# KB116: a promoted database started without its rows

**Found by** an independent test of the stand-in services.

**Symptom.** After one flipped bit in RocksDB's MANIFEST, a promoted database started, and answered `NOT_FOUND` for a confirmed row.

**Cause.** RocksDB takes a record that is longer than the file for a torn tail, and opens the state before it. A service detects that by its
log position, but restored data precedes position 0.

**Fix.** A restore's last write to a store is a completion key. The empty file `restored` then records that it must exist (`CompletionMarker`).
The MANIFEST is applied in order, so a state with the key has all restored data. A server, `dump` and a repeated restore refuse any other.

**Test.** `RestoredDirectoryTest.serverRefusesAStoreWhoseManifestHasLostTheRestoredFiles`; without the check the server starts. The case and its control pass.

**Cost.** One key, one flush and one file for each source. The damaged service does not start, and needs another restore or promotion.
Directories that an earlier release restored have no such file, and are not checked.
