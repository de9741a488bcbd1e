# KB135. `local up` stopped promoted production

**Found by** an independent test of the operator's tools.

**How it showed.** With unreachable standbys, the command timed out after 180 s and stopped the services, which had taken writes.

**Cause.** Any failure stopped every node that the command had started.

**Fix.** It stops nothing on a promoted timeline, or if all services of an existing cluster run. It still exits with 1, and says that the
nodes keep running.

**Tests.** `LocalClusterTest.failureOfTheBackupLeavesTheServicesRunning` found no process without the fix. The case passes.

**Cost.** After such a failure, a test cluster needs `local down`.

**An independent test of the fix** read the change and found no fault. `LocalClusterTest` gained one test, and its others are unchanged.
