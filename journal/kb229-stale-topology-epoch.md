# KB229: a running `topology apply` timed out after the loss of all coordinator disks

**Found by** the seeded simulation (seed 7300335).

**How it showed.** The backup was healthy again, but an operator's move of a source never committed. No cut was wrong or delayed.

**Cause.** `DefineSources` applies only to the topology whose epoch it names, and `TopologyClient` named the highest epoch that it had seen. It saw a topology
that no agent had stored, and then all coordinator disks were lost. The recovered topology was older, so the leader ignored every repetition of the request.

**Fix.** The client sends each coordinator the epoch of that coordinator's latest topology. A deposed leader's delayed message therefore cannot replace the
present leader's epoch either.

**Test.** `ReplicatedTopologyTest.commitsAChangeAfterTheCoordinatorsHaveLostTheTopologyThatItHasSeen`.

**Cost.** After a failover, the request can have to wait until the new leader has sent its topology, which takes two epochs. No format changes.
