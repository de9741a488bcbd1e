# KB2152: a full archive deleted nothing

**Found by** an independent tester of the archive, with `journal/repro/archive/full_archive_never_expires.py`.

**Symptom.** Once the archive's file system was full, expired cuts stayed, and `archive lower-retention` freed nothing.

**Cause.** An object may be deleted only after an index without it is committed, and the failed upload ended the round before
any commit. The uploads of failed rounds have the next index number, so they stayed too.

**Fix.** After a failure, `Archiver.releaseSpace` commits an index without new cuts if a pack has expired or uploads remain,
and sweeps. If a pack has expired, it first deletes the previous index, whose space then takes the new one.

| Option | Outcome |
|---|---|
| Commit the expiry before each copy | Rejected: it doubles the index writes of every round, and needs free space too |
| Delete a failed round's own uploads | Rejected: a failed index write can still take effect, and a killed writer's uploads would stay |

**Test.** `FullArchiveTest`, with no free byte.

**Cost.** One more index after a failed round. An archive that is full before its second base has nothing that can expire, and needs
more space.
