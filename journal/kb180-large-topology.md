# KB180: a large topology could not be seeded after a promotion

**Found** before this fix, as a known issue with an expected-failure test. **Symptom:** with 1.1 MB of stream names, the coordinators refused every seeding after a promotion.

**Cause.** Each timeline has its own copy of the names, and the limit of 2 MiB counted all timelines.

**Partial fix.** That limit counts the current timeline, and all timelines may take 3.75 MiB. Beyond that, a topology does not fit one Raft command.
Removing this limit needs a new encoding of stored topologies, which was not attempted.

**Tests:** `RestoredServicesTest.largeTopologyCanBeSeededAfterAPromotion`; `ReplicatedTopologyTest` also has the remaining case. **Cost:** none.

**Beyond the limit.** The leader used to stop at an oversized command, or to start a timeline that could not be seeded. `TimelineSizeCheck` now keeps the timeline from starting,
and status names the remedy: empty standbys. The coordinators store no binding to the old ones, so a restart suffices. `promote` does not refuse, because that would prevent every further failover.
`ReplicatedTopologyTest.timelineThatExceedsTheLimitStartsOnEmptyStandbys` fails without the check. The remedy also passed one run on real processes, with 9,700 streams.
