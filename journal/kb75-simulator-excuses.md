# KB75: five excuses of the simulator's checks

**Found by** the project's own records. Each was added to a check after a failure, or with a fix.

| Excuse | Now |
|---|---|
| `ModelService` could refuse an honest token of a service that had lost its key | Removed, since [KB33](kb33-lost-epoch-key.md) is fixed. Only a forged epoch may be refused |
| Reports of lost cuts were judged only at the end of a run | Every 20 ms too: a cut that was saved after the last repair may be lost only through a destroyed frame. An earlier one can rightly be reported while its only holder is down |
| `BreakChecker` required no hold for any break of a copy | It requires one unless the cut has expired without a hold, which can precede the copy's start. Once held, a closed cut must stay restorable |
| An accepted break covers a further loss in its generation (seed 80261) | Kept, because the first check was wrong: `reseed` accepts the disk that the next snapshot finds, so a loss before that snapshot needs no second command. The topology must still list each loss |
| `TokenChecker` accepts `UNPROVEN` for a proof in a compacted base | Kept. That is the open bug KB61 |

**Test.** The seeded runs, including 80 seeds with only lost source disks, kills and partitions. They exposed no bug in the product.
