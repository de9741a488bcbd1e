# KB180: a large topology could not be seeded after a promotion

**Found** before this fix, as a known issue with an expected-failure test. **Symptom:** with 1.1 MB of stream names, the coordinators refused every seeding after a promotion.

**Cause.** Each timeline has its own copy of the names, and the limit of 2 MiB counted all timelines.

**Partial fix.** That limit counts the current timeline, and all timelines may take 3.75 MiB. Beyond that, a topology does not fit one Raft command.
Removing this limit needs a new encoding of stored topologies, which was not attempted.

**Tests:** `RestoredServicesTest.largeTopologyCanBeSeededAfterAPromotion`; `ReplicatedTopologyTest` also has the remaining case. **Cost:** none.
