# KB2731: the rebuild of a synchronously replicated PostgreSQL source recorded no loss

**Found by** an independent tester. After `restore --source`, status went straight to `healthy`, and an unflagged cut had 100 payments without their receipts.

**Cause.** The copy forks at its cut, whose probe a synchronous replica had confirmed. Its WAL and history file are those of such a replica that was promoted there. A copy from a plain `restore` at production's address had the same effect.

**Fix.** Every restore writes its timeline and LSN into `postgresql.auto.conf` as `crosscut.restored_at`. `LiveHistory` takes that fork for a divergence, also if the marker's WAL is gone. Later failovers of the copy have other forks.

**Test.** `FailoverTest.restoredCopyOfAReplicatedSourceIsADivergence`.

**What remains.** A copy from an earlier build, or one whose `postgresql.auto.conf` was replaced, still passes for a failover.

**Expected failure.** `FailoverTest.restoredCopyWithAReplacedSettingsFileIsADivergence`.
