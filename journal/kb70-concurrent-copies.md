# KB70: the seeds ran one copy of a source at a time

**Found by** an independent reading of the fault injectors.

**How it showed.** No seed had two images or second agents at once, so an election among three processes was never tested under faults.

**Cause.** `SourceCopyFaults` tracked a single copy.

**Fix.** It runs up to three, also of one source. Only one copy of each source takes requests.

**Test.** The seeded runs. Seeds 101 to 200 with only copies, partitions and kills passed.

**What remains.** A copy with the source's host name and MAC addresses is still stopped before it can win, and writes only once it is refused. Otherwise the
seeds would meet the open bugs KB12, KB17 and KB22, each of which has an expected failure in `CloneIsolationScenarioTest`.
