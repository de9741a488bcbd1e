# Expiring PostgreSQL's WAL

**Status: designed, and only its assumption about PostgreSQL is tested.** Today a source's WAL grows until a reseed, which crosses the link and leaves a gap.

**Problem.** Compaction folds expired deltas into a base, but WAL entries overwrite nothing. Only PostgreSQL can apply them to the files.

## What the records allow

No delta refers to a file, and entries have their LSN as offset. So the deltas after marker `f` continue *any* base that is consistent at or before `f`.
`RestoreTest.deltasAlsoContinueABaseThatWasMadeByReplayingTheBackup` makes one without the primary: it replays a cut in standby mode, forces a restartpoint, stops the server, and keeps the files and the WAL from the
restartpoint's segment. With the later deltas, that recovers to the later cut.

## Options

| Option | Result |
|---|---|
| The agent puts a new base into the deltas, then deletes the old keys and trims | No change to the standbys, but the base crosses the link. A marker would also no longer determine its records (rule 29): another agent cannot reproduce the files |
| A second source in the standby region ships bases, and the first trims | Its agent has state that matters, and every cut would wait for it |
| Each standby replays during compaction | Replay is not reproducible byte for byte (hint bits, free space maps), so nodes could not compare or repair bases (rule 32). It also changes the digest of saved cuts (P3) |
| One rebuilder makes the base, and the catalog commits its use (chosen) | Below |

## Design

1. A *rebuilder* in the standby region has PostgreSQL's programs. It is the warm copy, or a restore. It takes a lease on a saved cut `f`, replays to it, and makes a base as in the test.
2. It ships that base to the source's replica group, as a seeding does, under the marker of `f`.
3. When two nodes have it, the coordinators commit `Rebase(source, baseId, f)` with an epoch `n` above all cuts so far. Cuts from `n` on consist of that base and the deltas after `f`. Earlier cuts keep the old base, and so their digests.
4. The generation and its hash chain continue, so there is no gap. The old base and the deltas up to `f` are deleted when the floor reaches `n`, and no earlier cut is held. Until then compaction skips this source.
5. A rebuilder that fails changes nothing. A base that no commit names is deleted with its lease.

A new base is due when the WAL since the last exceeds the base's size. That bounds a restore to twice the database, and the rebuilder's writes to the WAL's.

Steps 2 to 4 need a generation with several bases in the topology, the standby's inventory, the restore plan and compaction. None of that exists. A hot standby enforces
production's `max_connections` and similar settings during replay, so the rebuilder must follow their changes.
