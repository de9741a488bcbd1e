# A deleted control block

[live-service.md](live-service.md) has since moved this file into the service's directory, and made it durable.

## Problem

The agent places marker `e` by storing `open_epoch = e + 1` in the control block, and journals it afterwards. If the
block was deleted and the service restarted between those two steps, the new block took its `open_epoch` from the
journal, which still ended at `e - 1` (or up to 1,024 epochs earlier for a batch). A write behind marker `e` was then
acknowledged with epoch `e`, and cut `e` could hold a write that depends on it.

## Options

| Option | Result |
|---|---|
| The service marks the source as diverged when its block of this boot is missing | Rejected on paper: `local down` deletes the blocks, and so does systemd at logout. Either would end the backup for good |
| The agent checks the block again after the journal write | Rejected on paper: the bad marker is already durable, and an agent that dies before the check ships it after its restart. Closing that needs a block identity in every marker and a durable history of blocks |
| The agent journals its intent first | A second fsync in every epoch, on the path of the loss window |
| The source also writes the epoch to an unsynced file, before it checks that its block is current | Chosen: one 20-byte write for each marker, and nothing for the agent to do |

## Why it is safe

The source (1) places the marker, (2) writes `e` to `placed-epoch/BOOT_ID`, and (3) checks that its block still has its
name. The service (a) creates a new block, which it does only after the old one was deleted, (b) reads the file and
(c) serves.

- If (3) fails, the marker is never returned, so it is never journaled.
- If (3) succeeds, then (2) < (3) < deletion < (a) < (b), and the service starts above `e`.

Whether the agent dies afterwards does not matter. A restarted agent can lower the file's value, but only to an epoch
above its journal, and the unjournaled markers of its predecessor died with that process. No fsync is needed: within
one boot the page cache is coherent, and a reboot ends every unjournaled marker. The boot id is in the file's name so
that a file torn by power loss is never read. A read that overlaps the write fails its checksum, and the service refuses
to start instead of guessing.

`CutRulesTest` replaces the block before each access of a marker placement and after the last. With the file's value
ignored, that test and `newControlBlockStartsAboveMarkersThatAreNotJournaledYet` fail.

## Two copies of a cluster on one host

`StoredBackupTest` failed once, because an agent found its block replaced seconds after its start. The first guess was a race with the stand-in's start,
but an agent attaches only after `READY`, which follows the write of `history`. The fixture has a fixed cluster id, so concurrent runs of the test
shared `/dev/shm/crosscut-CLUSTER_ID`. Each stand-in took the other's block for an outdated one, and each `local down` deleted both. A user who starts
a copy of a cluster's directory does the same to the original: on real processes its three active agents exited with that message, and its backup
went stale. With the lock it stayed healthy. The failed run's logs are gone, so that it overlapped another is inferred.

| Option | Verdict |
|---|---|
| Put the data directory into the block's name | A new agent would not find a 1.0.0 stand-in's block, containers can have different paths, and the block would not reveal an empty directory |
| Let the agent attach again instead of exiting | The original's stand-in still uses the deleted block, so the backup stops either way |
| **A stand-in locks a file beside its block** | The copy refuses to start, and `local down` leaves a locked directory alone. The test sets its own `control_directory` |
