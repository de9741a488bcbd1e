# Reproducing the faults of standbys and operator commands

2027-01-08.

A model that wrote none of the fixes repeated the reported faults on real processes, from the user docs. Each cluster came from `local up`,
with two streams for each service, on a busy machine. The evidence is the commands' output and the contents of restored copies.
A dash means that the scenario was not run on 1.0.0.

## Results

| Scenario | 1.0.0 | With the fixes |
|---|---|---|
| A blob is flipped before shipping | `healthy`, `wait` and `verify` pass, `restore` fails | Status names the key, also after a restart. `wait` refuses, and the last cut outlives a retention of 3 s. An intact copy resumes cuts without a gap |
| Blobs are missing, truncated, or flipped before a seeding | - | Each key is named. `healthy` 11 to 13 s after the last delete or overwrite. `promote` yields the last intact cut |
| A backup with such a blob is upgraded | | `healthy` until `verify`, as documented. Then the cuts are `lost`, and deleting the object resumes the backup |
| The same bytes are destroyed on two standbys, then on all three | - | Repaired; then `lost`, also after a restart. `restore`, `promote` and `cuts hold` refuse. The agent's resend repairs it. The last intact cut outlives a retention of 2 s |
| Standbys on 500 MB of tmpfs, 10 MB live, 15 MB/s | `full` for good after 37 s | `full` in one of 136 status reports, while restores held leases. `healthy` 4 s after an outage of 18 s. Filled on purpose, `retention lower` ends it in 14 s |
| Restores in a loop and `follow`, during that compaction | "no intact copy" | 19 restores and the follower pass |
| The last standby restarts | - | `cuts list` and `restore` work, and say that newer cuts may exist |
| The control directory is deleted, and the active agent paused | The spare leaves it | The spare replaces it. In both versions no cut is saved until the services restart |
| 1,100 idle connections on each port of six nodes, with a file limit of 1,024 | Two standbys are lost | The same processes, `healthy` |
| About 3,600 abandoned uploads | 11 MB/s towards the primary afterwards | 48 KB/s, as before them |
| An object of 200 MB is deleted with 106 MB free | The backlog is dropped | It is kept, and the space is freed |
| A port of the start-up cache's training run is taken | - | The cache is created in 39 s |
| `retention_s = 2`, then restarts, an empty standby, or the upgrade itself | - | Pending, and nothing expires until `retention lower` |
| A rollback, with an outage beyond the retention and a restart of all standbys | No hold after a plain rollback | The last closed cut is held and restores. `acknowledge` survives restarts, and the lost write's token stays refused |
| `load` into a cluster from `init` or its restored copy; shared hosts | - | Refused; three warnings |

## The reports of a cut, on 1.0.0

`OperatorCommandsTest` was written after its fixes, and does not compile against 1.0.0. One script therefore ran its commands on both versions,
with a pause of 3 s and a real rollback as the break.

| Assertion | 1.0.0 | With the fixes |
|---|---|---|
| `restore --time` an hour ahead exits with 2, and names the newest cut | Exits with 0 | Holds |
| `ended_at` follows a write of the cut | 2.9 s before the delete | 1.3 s after it |
| `restore --json` has `newer_cuts_may_exist` | Absent | True from one standby, false from two |
| `follow` reports the flag | No field, no warning | Both |
| `promote` has `flagged` and `breaks`, and warns | Neither | Both |
| `stranded` warns | No | Yes |

## What was fixed

| Fault | Test that failed first |
|---|---|
| The provisional hold trusted a manifest that only the leader had; see [closed-cut-holds.md](closed-cut-holds.md) | `OperatorSlipScenarioTest.manifestOnOneStandbyDoesNotAdvanceTheHold` |
| With lost cuts, status showed three `repairing` standbys and none working until those cuts expired, although new cuts were saved | `StatusBuilderTest.standbyThatLacksOnlyLostCutsIsNotRepairing` |
| For the last standby, status said only "still catching up", which never ends | `RestoreTest.lastStandbyRestoresAfterItsRestartAndSaysThatNewerCutsMayExist` |
| `promise-check` refused a retention with a unit | `ClusterFileTest` |

## What remains

- **A store that 1.0.0 has already filled stayed full after the upgrade.** It used 419 of 500 MB for 10 MB of live data, and saved no cut in
  2.5 minutes without load. Its newest cut restored. In a second run a new segment had begun, but the old one of 429 MB was not deleted.
  Growing the file systems to 800 MB made the backup `healthy` at once, and use fell to 10 MB. It has since been [fixed](tight-disks.md#a-store-that-100-has-filled).
- Of 300 seeds at `0cc5405`, 7100099 reported cuts as lost although no frame was destroyed, and 7100280 did not converge; it has forged
  epochs and cancelled switchovers. Both pass at `86add50`, but their schedules may differ there. Neither was explained.
- A standby outside group 1 does not know which cuts are lost, so its own health endpoint should still say `repairing` for them.
- A provisional hold was seen only in the simulator. On real processes, the floor never reached the last closed cut during the outage.
