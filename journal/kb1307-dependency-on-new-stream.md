# KB1307: a dependency on a new partition was ignored

**Found by** an independent tester of 8636c883.

**Symptom.** A partition was added after its source's proposal, and a write elsewhere depended on a record in it. The unflagged cut had only the dependent write.

**Cause.** An agent listed its streams once for each closure, so the leader found no owner, and only counted an untracked write.

**Fix.** The leader keeps a dependency without an owner for one round, in which every source calls `CutClosure.refreshStreamIds`. The stream existed before the dependency was reported, so that list has it if it is backed up.
Only a dependency that is still without an owner counts as untracked. A dependency with several owners already went to each of them.

**Rejected.** Restarting the closure would never end under a load that always uses a topic which is not backed up. Remembering such streams across closures would ignore one that is added later.

**Tests.** `ClosureScenarioTest.includesDependenciesOnAStreamThatTheProposalLacks`, `KafkaSourceTest.partitionThatFollowsTheProposalIsListedAndIncluded`, and `ClosureRoundsTest.dependencyWithoutAnOwnerIsRoutedAfterAllSourcesListTheirStreams`.

**Cost.** While applications use streams that are not backed up, a closure has one more round, with a metadata request for each Kafka source.

**A partition that only its own replicas know.** That request at first went only to the brokers of known partitions, whose metadata can lag. It now goes to every unfenced broker, because a leader knows a partition before it
acknowledges a record (`LeaderChangeTest.partitionThatOnlyItsOwnLeaderKnowsIsListed`). A broker without a known partition that does not answer delays one closure a minute by up to 2 s, and fails none.
If all replicas of the new partition are such brokers, the write still counts as untracked.

**Expected failure.** `LeaderChangeTest.newPartitionIsListedAfterItsOnlyBrokerHasFailedOneListing`. That broker answers again, but is not asked for a minute.
