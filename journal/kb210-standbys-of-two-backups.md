# KB210: a command copied one backup's watermark into another

**Found by** an independent test of failover. Its file named standbys of the old and of a new backup. Cuts that never existed then showed as lost, and `promote` failed.

**Cause.** Standbys checked each other's backup id, but commands did not. A reader took the higher watermark of any two nodes, and had both persist it. Data reads, holds and
the fence went to either backup too.

**Fix.** A report has the backup id. A reader uses the backup of two standbys, and fails if it reaches only one of each. Later requests carry that id, and a node of another backup
neither adopts their watermark, nor serves their reads, nor performs their operations.

**Test.** `MixedBackupsScenarioTest`.

**Cost.** A command that uses the catalog log first reads the watermark. Commands and standbys of protocol 3 send no id, and are not checked.
