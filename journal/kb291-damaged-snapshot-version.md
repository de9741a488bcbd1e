# KB291: a persisted snapshot's damaged version stopped the deletion of obsolete blobs

**Found by** reading the code, and confirmed by a test.

**Symptom.** With two flipped bits in the version of `snapshots/ID/persisted`, each trim of the stand-in failed.

**Cause.** That damage reads as another release's format, and `SnapshotPin` handled only `CorruptDataException`.

**Fix.** Such a pin counts as not persisted: it protects its blobs while an agent locks it, and is deleted afterwards.

**Tests.** `SnapshotSpaceTest.persistedSnapshotWithAnUnknownVersionIsDeleted` and `openSnapshotWithAnUnknownVersionKeepsItsBlob` fail without the fix.

**Cost.** If a later release changes that version, its agent repeats an interrupted seeding beside a stand-in of this release. The pin has no data that a new seeding needs.
