# KB1207, KB1508 and KB1505: failing and running snapshots of a server

**Found by** independent testers of 8636c883.

**Symptoms.** A base backup that always fails was repeated about twice a second, each time with a checkpoint (KB1207, KB1508). During a working one, status reported no seeding, and the agent a stalled disk (KB1505).

**Causes.** `RetryingWorker` repeated the snapshot like any call, with the short backoff that a failover needs. The agent derived its state from the age of the source thread's task, and knew of a
seeding only once the snapshot was open.

**Fix.** `GenerationController` opens an external source's snapshot once. `SeedingBackoff` delays the next by 1 s, doubling to 5 minutes, until a newer generation has a saved cut. That includes a snapshot that fails
while it is read, and a `SourceTrimmedException`, which was repeated every 100 ms. An outage does not raise the delay, because the next snapshot queues behind the election's failing read.
During the delay the agent reports the error, and no seeding, so another host can take over. While the snapshot is taken, it reports a seeding of unknown size.

**Rejected.** A longer backoff in `RetryingWorker` would delay every recovery from a failover, and block the source thread's other tasks.

**Test.** `ServerFailureTest`, in simulated time.

**Cost.** After its cause is repaired, a seeding starts up to 5 minutes later, unless the agent is restarted. Stand-ins keep the former retry: their snapshot reads no data.
