# KB220: a refused restore finished unflagged without standbys

**Found by** an independent test of the fix of [KB62](kb062-flagged-cuts-accepted.md).

**Symptom.** A flag arrived during a restore, which exited with 1. Repeated while no standby answered, it exited with 0 and `flagged: false`.

**Cause.** Without a standby it used the breaks in `restore.state`, which were those of its plan.

**Fix.** The command stores the present breaks before it refuses. A single standby without the break does not clear them.

**Test.** `OperatorCommandsTest.breakIsHeldReportedAndAcknowledged`.

**Cost.** None. A flag that no run of the command has seen remains unknown to it, as it is to a finished restore.
