# KB69: the simulator accepted unflagged cuts after a fence

**Found by** an independent reading of the simulator's checkers.

**How it showed.** A seed passed although a promotion had left a cut unclosed and unflagged, so no seed could find [KB13](kb13-evidence-after-promotion.md).

**Cause.** `SavedCuts` looked for a flag only in the topology. A fence can prevent a break from reaching the topology, so the check was skipped after one.

**Fix** (559d08ac). After a promotion, `SeededRun` starts the agents of the copies that have not reported. It then requires that a reader's flags cover each source's first unclosed cut.

**Test.** The seeded runs with a promotion, through `SavedCuts.areUnclosedCutsFlagged`.

**Cost and limits.** Only tests changed. The check does not apply once the final cut has expired. An old disk's writes after a switchover are
[KB9](kb9-old-disk-after-a-switchover.md), which has its own expected failure.
