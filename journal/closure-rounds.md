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
| Where closed markers live | Only in the agents' journals; in the Raft state | The Raft state, until two standbys have the delta, and at most 8 MiB. An agent that misses the commit can get it later, and so will an agent on another host |
| A long backlog | One reply with all dependencies | Pages of 128 KiB, and 4 MiB of log for each round. A source is asked for more only in a round without unsent dependencies, which bounds the leader's memory |

`MarkerEntry` has nothing of the agent's host (its time is the leader's, and its age margin is 0), so two agents ship the same hash for the same cut.

## Cases that needed thought

- **Seeding.** A snapshot's writes have lost their tokens. Their positions are covered anyway, because every end is read later. Their items are not: an object can be
  in no journal. So the first cut after any seeding calls `extendToAllItems`. The mutant without it fails at seed 1.
- **A base that changes while it is read** (Kafka's retention and compaction). My first version let a generation's cuts start at once, as the stand-ins' do. The agent now joins only
  after its base is stored.
- **A lost Raft log.** Some agents may have journaled a closure that others never received. Closing those epochs again would pair old markers with new ones. The leader continues after
  the highest marker of any agent, and skips the cuts that some lack (see below).


## Evidence

`ExternalSimulationTest` passed its first 50 seeds at the first run, which proved nothing until the mutants failed. Seven failed within 11 seeds. The eighth, an agent that continues after a failed
dependency scan, survived 100 seeds: an unreachable server always failed the proposal first. The event `FAILED_CALLS` fails one call in ten instead.

## An absent source

At first one closure needed every source. While one was unreachable or seeding, nobody's log was released, and the next delta could exceed 300,000 uploads, which causes a reseed.

| Question | Options | Choice |
|---|---|---|
| What the others do | Ship ahead without markers; get markers whose cuts are never saved | Markers. Frames without a manifest belong to one session, so they release no log |
| How standbys learn that | A flag in each marker; a range in the topology | The topology, which already explains every other gap. The range is committed before the first such closure, and ended before the next complete one |
| When it starts | At once; after a timeout | After 30 s, so that a restart or a failover leaves no gap. At the peak those are 120,000 uploads. The timeout doubles for a source that replies later, or it would never finish a closure |
| Dependencies on the absent source | Treat its return as a seeding; carry them in the Raft state | Carry up to 32 KiB. A seeding lists every bucket, and misses lost writes. Beyond the limit only positions are kept, and the listing is needed |

One formula covers absences, seedings and a lost log: skip every epoch from the lowest next marker of any source to the highest. So an agent that is behind after the loss of the log no longer reseeds.

A standby treats the cuts up to its topology's epoch as described by it. A skipped range starts before its own commit, so a standby now also claims no closed cut whose manifest names a newer topology.

## Not solved

The closure that ends a gap scans the returning source's whole backlog, and may list every bucket. The others get no marker meanwhile. Letting that source catch up inside the gap needs concurrent closures.
