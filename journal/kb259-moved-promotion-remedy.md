# KB259: `promote` named a remedy that failed

**Found by** reading the fix of [KB168](kb168-copied-owner-id.md), and shown on real processes.

**Symptom.** A promoted directory was moved to another file system. A repeated `promote` exited with 1 and advised moving it back, and did the same once it was back.
Its other advice, `--from-timeline`, would have abandoned an intact directory.

**Cause.** Each such move is a copy with a new inode number, and a copy must not own the timeline. The message assumed a rename.

**Fix.** The refusal stays. For a finished directory it names `local up`. An unfinished one has accepted no write, so the remedy is to promote an empty directory to the next timeline.

**Test.** `PromotionSafetyTest.remediesWorkAfterAMoveAcrossFileSystems` checks both messages, replaces the unfinished directory and starts the finished one.

**Cost.** None. Replacing an unfinished directory takes a full restore, as before.
