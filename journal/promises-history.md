# Promises of the standbys' history

Scope: layers, the archive, holds, retention, the upgrade from 8636c883, roles and the audit log, at commit 5ddf1dcc. The
scripts are in `journal/repro/archive/`. Run them as root from a checkout's root; `CROSSCUT_REPRO` names the shared harnesses.

## Promises that PROMISES.md lacks

1. A cut expires on the standbys only after the archive has it and has read it back; saving never waits for the archive. (guides/archive)
2. An archived cut restores for the archive's `retention`, with its digest, flags and alerts, from the archive and its key alone. (guides/archive)
3. An edit only raises that retention. After `archive lower-retention`, older cuts are deleted unless held. (guides/archive)
4. `archive detach` deletes nothing, and is refused while a cut needs evicted layers. An archive moves by a copy and an edit. (guides/archive)
5. Evicted layers are verified first. Restores then need the archive; saving, waits and an existing warm copy do not. (guides/archive)
6. After `archive rotate-key`, only the new key opens the archive, and no restart is needed. (guides/archive)
7. With `object_lock`, no credential destroys a cut before its date; a hold is locked until its end, or renewed without one;
   `verify` lists the dates, and `--archive-as-of` reads hidden cuts. (guides/archive)
8. A damaged object is written again if the standbys have its data. Otherwise `verify` names the cuts, and later cuts get a new base. (guides/archive)
9. A hold with an end is released early only with `--before-end`, and no clock step ends it early. (guides/retention)
10. `[schedule]` holds a cut with every write acknowledged before each midnight. (guides/retention)
11. No restore of a later cut has a deleted value, whichever layers keep it. (guides/retention)
12. Stored data of 2.0.0 is read in place, while production keeps writing. (guides/install)
13. Each role may run only its listed commands; a refusal exits with 2 and names the role. (guides/security)
14. `audit` lists restores and decisions, and survives restarts, promotions and the loss of two standbys. (guides/security)
15. `promote --dry-run` makes the promotion's checks, and changes nothing. (reference/cli)

## Documented limits and known bugs

- The archive has the only copy of evicted layers, which are never merged. A seeding needs room for the whole source (KB501).
- `promote` and `follow` take only cuts on the standbys. `--archive` takes no lease, and can lack newer cuts and alerts.
- `detach` forgets holds that only the archive has. Only a running backup notices a rollback of the whole archive.
- A lock cannot be shortened. The index is limited to 256 MB. Only MinIO is tested. Standbys can stay full (KB37, KB105).
- The audit log keeps 10,000 entries, and lacks what needs no node.

## Checked

All runs used the stand-ins, one replica group and three CPUs of a loaded machine.

| Promise | Check | Result |
|---|---|---|
| 1, 2, 11 | `random_archive_faults.py`: only three faults (wipe, kill, pause); no eviction was seen | Nine restores match |
| 2, 5, 11, 12 | `upgrade_stored_history.py`: six holds under load, two from before the upgrade; then an archive and eviction | Contents and digests match |
| 3 | Lowering the retention | Kept, unless the archive is full (KB2152) |
| 4, 7 | A move between buckets | Cuts restore; locks are lost (KB2153) |
| 6 | One rotation under a running backup | Kept |
| 7 | Deleting all versions; a hold without an end | Locked cuts restore; KB2157 |
| 8 | One deleted object, with and without Object Lock | KB2151, KB2155 |
| 9 | Releases before and after a break | KB2154 |
| 13 | 18 commands with `monitor` and `restore` keys, with evicted layers | Kept; see the leads |
| 14 | Only the standbys' log lines of restores, drills and a rewind; `crosscut audit` was not run | They match the commands |
| 15 | A host without the archive's key | KB2156 |
| 4 (detach), 10 | Code reading only | No result |

## Finds

- **KB2155 (loses data).** One deleted segment that has the last delta of an unmerged layer prevents every new base in the archive.
  All later cuts still expire on the standbys, and none restores. `StartCopier.createReference` reads the damaged segment.
  `damaged_segment_blocks_new_base.py`.
- **KB2151 (stops).** With Object Lock, one delete marker makes every commit fail from the next date on. `Archiver.runRound` then
  never scrubs, so `verify` cannot start the repair. `locked_archive_stops_after_absent_object.py`.
- **KB2152 (stops).** A full archive deletes no expired cut, even after `archive lower-retention`, because
  `Archiver.updateContent` uploads before it commits the expiry. `full_archive_never_expires.py`.
- **KB2153 (wrong answer).** After the documented move to another bucket, `verify` lists locks that the copies lack, and a held cut can
  be destroyed. `ArchiveLocker.lockPacks` trusts the index's dates. `moved_archive_reports_absent_locks.py`.
- **KB2154 (other).** A break's automatic hold erases the label and the end of an operator's hold on that cut, so a plain
  `cuts release` removes it. `HoldTable.placeAutomaticHold`. `break_erases_hold_terms.py`.
- **KB2156 (wrong answer).** `promote --dry-run --output` passes without the archive's key, although the promotion needs evicted
  layers and fails. `Promoter.planPromotion` resolves no stub. `dry_run_ignores_evicted_layers.py`.
- **KB2157 (other).** While no new cut is saved, no index is committed, so the lock of a hold without an end lapses after the archive's
  `retention`. `Archiver.updateContent`. `hold_lock_lapses_without_new_cuts.py`.

## Leads

- Seen once: with a `monitor` key, `cuts show` of an archived cut and `cuts list --from 1` exit with 2 without the archive's key, and
  that key reads all data. With it, `archive rotate-key` succeeds under any role.
- `ArchiveReader` and `verify` compare no `archiveId` or backup id. A configuration that names another backup's archive with the
  same key could restore its data without an error.
- Seen once under overload: the archiver failed three rounds in a row, the last with `no intact copy` for a base, and then recovered.
  It takes no lease, so a base whose copy outlasts the next merge may never be archived.
- Holds of 2.0.0 have no terms, so `ArchiveRules.takeOverCuts` leaves them on the standbys.
- `AutomaticHolds.findProvisionalEpoch` places no hold if an operator holds that cut. The operator's hold can end, or move to the
  archive, where `promote` cannot use it.
- `HoldSchedule` ignores `max_clock_error`, so a fast coordinator's daily hold can lack the last writes of its day.
- `DirectoryStore.readRange` passes an I/O error on as a failure of the round, not as damage, so nothing repairs that object.
- Not run: real PostgreSQL, Kafka or S3 sources with an archive, eviction with a move between groups or with failover hosts,
  `follow` with a `restore` key, and network partitions.
