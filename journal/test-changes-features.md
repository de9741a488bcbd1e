# Second reading of the tests changed with failover, history and real servers

For each area, a model that wrote none of its code read the existing tests and checkers that were changed or deleted. It ran nothing. Changes that it found as strict or stricter are omitted.

| Change | Verdict |
|---|---|
| On real servers, `age_understated` ignores objects and offset commits (`CutContentCheck.isCoveredByAge`) | **Weaker, and made after a failed run** with 45 violations whose writes were not identified. Objects have their own age by design, but nothing checks that one in the benchmark. No age covers offset commits, which is KB362 |
| The expected failures of KB11 and KB12 now require a report of untracked writes, not a flag | Weaker by design (rules 21 and 22). The cuts are still unclosed and unflagged, so the README keeps this as a limit |
| KB340's test requires an untracked write and no confirmed wait, not that both proofs are kept | Accepted; a weaker promise |
| `CutClosure` lets any cut with the proof of a lost write count as untracked | Weaker: only a waived one that is not listed exactly should |
| `UntrackedCutChecker` exempts a move's cut only after an earlier cause | Stricter, but the cause can be arbitrarily old |
| `rereadsASkippedDeltaWhoseOnlyCopyIsLost` stops its clients before the heal | Accepted, after a failure. Its own writes had reached the backlog limit, which requires the reseed that it forbids. It still fails without the reread, but the resend no longer competes with new writes |
| `outageWithoutABreakLeavesNoHold` lowers the retention during the outage | As strict, after a failure of its set-up: the floor no longer passed the closed cut |
| `MonitoringTest` exempts the five metrics of an archive, a follower and a bucket | Accepted, after a failure. `OptionalMetricsTest` checks them, though not on a cluster |
| `ClusterReadiness` accepts a state that flags or followers degrade | Weaker: a test that starts nodes no longer fails on an unexpected flag |
| `FollowerTrackerTest` is deleted with its class | Weaker: no test has the limit of followers, their removal by a promotion, or two leases of one location |
| `DurableImage.hasDataBefore` excuses a layer with a retained child | Weaker than the design needs: the child can be incomplete or replaced, so a leak on all three nodes would pass |
| `GenerationVerifier` | As strict for full layers. It does not check the sort order of a merged one |
| `S3BackupTest` | Stricter on extension, but it no longer restores a cut from the middle of the load |
| `ExternalRun` draws node faults from more agents, and adds no event after 20 s | Slightly less coverage for each seed. Its checks are stricter |
| `ThreeServiceTest` restarts agents with empty directories | Stricter, but it no longer restarts a single agent on an intact journal |
