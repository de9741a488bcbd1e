# Closing the cuts of external sources

## Problem

`Source.placeMarkers` was local and final. A server that cannot stamp epochs has no local way to choose a closed marker, so the coordinators must extend the
markers of all sources together (rules 25 to 28).

## Decisions

| Question | Options | Choice |
|---|---|---|
| The API | A second source interface without `placeMarkers`; a capability | A capability, `CutClosure`, under which `placeMarkers` is a proposal. Changing the return type of `createSource` would have broken compiled connectors, and the three connectors could run on a cluster before the rounds existed |
| Who compares positions | The leader, through the connector; the owning agent | The agent. The leader routes opaque dependencies by stream id, so coordinators call no connector. The price is a second round even if nothing is raised |
| Who drives | Agents propose on each announcement; the leader asks | The leader. Agents that lag would propose for different epochs, and the leader would have to align them anyway |
| A closure slower than an epoch | Overlapping closures; the earlier epochs get the previous marker; all get the late marker | The late marker. Cut `e` must have every write from before `e + 1` opened, so the previous marker would need an "age unknown" state on the standbys. Kafka and S3 also need `previous` to be final |
| Where closed markers live | Only in the agents' journals; in the Raft state | The Raft state, until the cut is saved, and at most 8 MiB. An agent that misses the commit can get it later, and so will an agent on another host |
| A long backlog | One reply with all dependencies | Pages of 128 KiB, and 4 MiB of log for each round. A source is asked for more only in a round without unsent dependencies, which bounds the leader's memory |

`MarkerEntry` has nothing of the agent's host (its time is the leader's, and its age margin is 0), so two agents ship the same hash for the same cut.

## Cases that needed thought

- **Seeding.** A snapshot's writes have lost their tokens. Their positions are covered anyway, because every end is read later. Their items are not: an object can be
  in no journal. So the first cut after any seeding calls `extendToAllItems`. The mutant without it fails at seed 1.
- **A base that changes while it is read** (Kafka's retention and compaction). My first version let a generation's cuts start at once, as the stand-ins' do. The agent now joins only
  after its base is stored.
- **A lost Raft log.** Some agents may have journaled a closure that others never received. Closing those epochs again would pair old markers with new ones. The leader continues after
  the highest marker of any agent, and those behind it reseed. Letting them use their last proposal needs the process to have survived, so it was not built.
- **A reseed.** The other sources need a marker for each epoch, so the epochs before a new generation are closed without that source. None of those cuts is saved, unless the log
  was lost too; then the dependencies on that source count as untracked.

## Evidence

`ExternalSimulationTest` passed its first 50 seeds at the first run, which proved nothing until the mutants failed. Seven failed within 11 seeds. The eighth, an agent that continues after a failed
dependency scan, survived 100 seeds: an unreachable server always failed the proposal first. The event `FAILED_CALLS` fails one call in ten instead.

## Not solved

One closure needs every source. While one is unreachable or seeding, no source gets a marker, so nobody's log is released, and the next delta is large: over 300,000 uploads in it cause a reseed.
An agent that has proposed also stops shipping until the closure ends. The remedy is an epoch that has markers but is never saved. Today only the topology can start a gap (`GroupView.canFollowGap`),
so that needs a topology change, and a way to carry the dependencies on the absent source forward.
