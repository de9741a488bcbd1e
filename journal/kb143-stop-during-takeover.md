# KB143: a spare missed an agent that stopped during its takeover

**Found by** an independent test of the agents.

**Symptom.** A process was stopped between taking the lock and its first heartbeat. No spare replaced it, and no cut was saved.

**Cause.** A spare knew the active process only from a file that the first heartbeat writes.

**Fix.** It asks `/proc/locks` for the lock's holder, and uses the file only without an answer. A process sends heartbeats while it opens the directory, so that a slow disk
does not get it killed.

**Test.** `StoppedAgentTest` was an expected failure.

**Cost.** A read of `/proc/locks` after four missed heartbeats.
