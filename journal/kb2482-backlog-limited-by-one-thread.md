# KB2482: one thread limits the drain of a Kafka or PostgreSQL backlog

**Found by** a link outage of five minutes on real services, at a twentieth of the peak.

**Symptom.** The backlog drained at 50% of a link of 1,400 Mbit/s. No cut was wrong, and no source was seeded again.

**Cause.** The source thread fetches, parses and compresses the backlog, and also runs the closures. The figures are in [large-objects-and-backlogs](large-objects-and-backlogs.md).

For Kafka, [the cache and the spool](kafka-read-path.md#the-possible-regression) had a large part of that, which is fixed. The outage was not run again.

**Open.** It has no test, because it is a speed. `repro/backlog/heavy-outage.toml` shows it.
