# KB104: compaction filled the file system, and no standby could start

**Found by** an independent test of the standbys.

**Symptom.** With live data at 31% of the disk, one burst of overwrites ended all three standbys with `No space left on device`, and so did every restart.

**Cause.** The reserve was at most a quarter of the limit, so the base could not fit. Compaction stopped only at zero free bytes. Every failed write ended
the node, and a start wrote checkpoints before it deleted anything.

**Fix.**
- The reserve holds the next base ([KB105](kb105-full-standbys-never-resume.md)).
- `FreeSpaceFilter` drops a batch of frames that does not fit, and a base that ran out of space is deleted.
- `ReserveDisk` repeats a failed write after it has freed 256 KiB of a reserve file. Freeing the whole file would give it to the program that filled the disk.
  When the file is empty, the writing thread waits, and reads continue. A failed fsync still ends the node.
- A start empties `scratch/` first, and writes no checkpoint with under 1 MiB free.

**Tests.** `DiskCapacityScenarioTest`: five of its six cases ended a standby with that error before the fix. `ReserveDiskTest` covers the wait.

**Rerun.** The case passes. In a further run on two ext4 images and a tmpfs, another program took all free space five times a second, under load. No node exited, and
the newest cut restored then, after a restart of all three, after a flipped bit on each, and after a restart without reserve files. Cuts resumed when the space returned.

**Cost.** A `reserve` file of 4 to 256 MiB on each standby, outside `disk_limit_bytes`. No format or protocol changes.

**An independent test of the fix** ran three seeded sequences under a mixed load on 500 MB ext4 images: 14 fills of one to three standbys, which were brief, partial,
continuous, or combined with a kill of all three. No node exited, and `verify` passed after each. Cuts that were restored during and after the fills equalled the client's record.
The simulator's reserve file and hard capacity weaken no check. An upgrade on a full file system and a lack of inodes were not tried.
