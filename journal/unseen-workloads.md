# New workloads before the release

Compaction, seeding, shipping priorities, segment reuse and restore had all changed, so twelve new workloads were written from the
format's description. Each ran with `bench` for 25 to 55 s, on 24ecae8 or 491ec7d. The data was on tmpfs, and other jobs kept the
machine's load average at 27 to 95 on 32 cores, so no time below measures the product's speed.

| Workload | Faults | Result |
|---|---|---|
| Wide rows, 18 MB/s to one shard | Kill and power loss of the shard; kill of all agents, then of all source hosts | First run: [no recovery and `write_stall`](#not-explained). Second run: passed |
| The same, with time to recover | The first three of these | Passed |
| Wide rows and messages, 1.6 GB | Kills of each service, all agents and all hosts; all standbys paused | Passed, with each segment file used up to six times |
| Wide messages, late backup, 150 MB standbys | Added partitions, wiped standby, power loss, flipped bits, killed restores | Passed |
| Overwritten objects, slow and abandoned uploads: `short-retention.toml` | Rolling restart and power loss of the standbys | [The runner failed](#power-loss-after-compaction); [one stall](#an-upload-that-outlasts-the-retention) |
| 25 Mbit/s, 300 ms with jitter | Resets, 2 Mbit/s, total loss, delay, one-way partition | Passed |
| Late backup | Kills, power loss and a wiped leader during seeding; a destroyed standby | Passed |
| Maintenance | Rolling restarts, repeated pauses, a clock step, power loss of the primary region | Passed |
| Retention of 4 s | Each disk fault on one standby, with restores meanwhile | Passed; window at most 219 ms |
| Source disks | Slow and full disks; rollback of a coordinator and a shard | Passed, with a break and a gap |
| Regions partitioned for 14 s | Power loss of the source with the backlog; pause and kill during the catch-up | Passed |
| Nearly idle, 1 Mbit/s | Wiped and destroyed agents, a destroyed leader | Passed |

No run had a violation of durability, closure, atomicity, ordering, immutability or age. Each ERROR line reported an injected fault.

Wrong guess: that the first workload reuses segments. A node that `power_loss` or `rollback` can hit has a journaling disk, which turns
reuse off. The third workload has only kills and pauses, and reuse was confirmed from the inode numbers.

## Power loss after compaction

`bench` ended without a report, and printed only the path `scratch/deleted`. A standby deletes a base by renaming its directory to that
path and syncing `bases/`. The emulator took a rename as durable only after a sync of the *target's* directory, so a power loss brought
back every deleted base. If the old name existed again, it tried to delete a directory that was not empty. A rollback had the same defect.

Now a name whose removal was synced does not return, and a directory that reuses the name is removed before the rename is undone. Taking
the whole rename as durable was rejected, because it would hide a missing sync of the target's directory. The runner also keeps the
exception's class, which names the cause. `EmulatedDiskTest` has both cases. The workload then passed, as did a thirteenth with a
rollback and two power losses of compacting standbys.

## An upload that outlasts the retention

In both runs of `short-retention.toml`, cuts stopped when a 12 s upload committed, while one standby was down and `retention_s` was 5.
The agent resent the delta after its timeout of 3 s. The window reached 3.6 s, and over 7 s in the more overloaded run. Nothing was lost.
One run each with only the short retention and with only the kill had no such stall.

The probable cause, from reading the code: a standby discards the chunks of uncommitted uploads when it trims its log. If that happens after the
agent has consulted the inventories and before the manifest arrives, no node can complete the delta. Keeping
the chunks would let one slow upload pin the log of a small disk. The agent instead compares the blobs that it has sent with the inventories
until a node has completed their delta. The window was then 490 ms in one run, and the workload now has a limit of 1 s for that phase.

## Not explained

The first run of the first workload saved no cut in the 19 s after the power loss, which had two further faults, and counted 1,690 `write_stall` violations
in the comparative check. The direct check measured no wait. Jobs of higher priority had raised the load average to about 90, and restarted JVMs
logged nothing for 5 s. In the other two runs with these faults, the window after the power loss was 3.1 and 3.3 s. Overload is likely, but not proven.
The runner decides whether the CPUs are saturated from its own processes only, so it does not notice such load.

## Misleading output that remains

- A reseed after an agent has lost its directory is logged with the cause `BACKLOG_DROPPED`.
- A database with about 20 MB logged "seeding about 0 bytes".
