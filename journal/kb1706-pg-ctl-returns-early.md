# KB1706, KB1707, KB1011: three PostgreSQL remainders that stay

**Found by** independent testers of 8636c883, and KB1011 by reading.

**KB1706.** `pg_ctl start` returns when a recovery without `hot_standby` begins. With `hot_standby`, the copy would answer queries before the cut, and `pg_isready` would succeed while writes fail, which breaks the documented procedure.
A crash recovery makes `pg_ctl` wait, but starts no timeline and runs no `recovery_end_command`. `RestoreTest.pgCtlFailsIfTheRecoveryDoesNotEnd` is expected to fail.

**KB1707.** A shutdown waits until each WAL stream's client has confirmed the last record, or has timed out. `START_REPLICATION` has no end position, so only a shorter timeout or a connection for each cut would help, and both cost the agent its stream after short pauses.

**KB1011.** A new agent counts a commit without row changes as untracked in its first cut, because its changes can precede the scan. Assuming otherwise could count too few.
