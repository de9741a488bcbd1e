# KB42 and KB45: stalls without a cause, and paths that have not run

**Found** in the project's own records. Both are open, and have neither a fix nor a test.

**KB42.** Each stall occurred once. The longest lasted 19 s and followed a power loss on an [overloaded machine](unseen-workloads.md#not-explained). [overload.md](overload.md),
[user-check.md](user-check.md) and [fault-reproductions-standbys.md](fault-reproductions-standbys.md) have the others.

**KB45.** No failure is known. [open-work.md](open-work.md#not-run) lists the main paths.
