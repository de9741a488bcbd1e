# KB2601: an unreadable delta shortened a list of writes

**Found by** a [tester who read the code](promises-failover.md#leads). It was shown in a unit test, and not on real processes.

**Symptom.** `dependents`, a rebuild, a rewind's list and `stranded` could omit the last deltas of a generation that a seeding has ended, although saved cuts have them.

**Cause.** Such a generation can lack its last deltas, so `StoredDeltas` searched for its end. It took every failed read for that end, also after damage or during an outage of the standbys.

**Fix.** The search starts after the generation's last saved cut. A delta of a saved cut that cannot be read now fails the command, as it does in the current generation.

**Test.** `StoredDeltasTest`.

**Limit.** A failed read can still hide deltas after the last saved cut. The list then names the seeding as a problem, as it always did.
