# KB184 and KB181: a connector's damaged log passed for a dropped backlog

**Found by** an independent test of the clients, stand-ins and connectors. A test of the core found it too. A cursor's `SourceDamagedException` caused
a reseed as `BACKLOG_DROPPED`, and status was `healthy`. From `retainFrom`, it left `source_damaged` beside fresh cuts until a reseed.

**Cause.** `SourceAccess` expected damage only from snapshots, and ran the callback of a trimmed log.

**Fix.** `SourceAdapter` turns damage in a call that reads the log into a divergence, as for the stand-ins. In a call that reads neither log, snapshot
nor blob, it is an ordinary failure.

**Test.** `DamagedSourceLogTest` saw the cause `BACKLOG_DROPPED` without the fix.

**Rerun.** Status is `diverged` with "the log is damaged", and `reseed` resumes the backup. After one failure of `retainFrom` it is `healthy`.

**Cost.** A damaged log now needs an operator, and flags later cuts.
