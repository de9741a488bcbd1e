# KB1307: a dependency on a new partition was ignored

**Found by** an independent tester of 8636c883.

**Symptom.** A partition was added after its source's proposal, and a write elsewhere depended on a record in it. The unflagged cut had only the dependent write.

**Cause.** An agent listed its streams once for each closure, so the leader found no owner, and only counted an untracked write.

**Fix.** The leader keeps a dependency without an owner for one round, in which every source calls `CutClosure.refreshStreamIds`. The stream existed before the dependency was reported, so that list has it if it is backed up.
Only a dependency that is still without an owner counts as untracked. A dependency with several owners already went to each of them.

**Rejected.** Restarting the closure would never end under a load that always uses a topic which is not backed up. Remembering such streams across closures would ignore one that is added later.

**Tests.** `ClosureScenarioTest.includesDependenciesOnAStreamThatTheProposalLacks`, `KafkaSourceTest.partitionThatFollowsTheProposalIsListedAndIncluded`, and `ClosureRoundsTest.dependencyWithoutAnOwnerIsRoutedAfterAllSourcesListTheirStreams`.

**Cost.** While applications use streams that are not backed up, a closure has one more round, with a metadata request for each Kafka source.
A broker whose metadata still lacks the partition gives the former result, an untracked write.
