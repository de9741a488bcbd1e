# KB109: a directory of an earlier backup expired a separate backup's cuts

**Found by** an independent test of topology changes. An original standby host joined the separate backup of the promoted services with its old directory, and a held cut vanished.

**Cause.** Both backups have the same cluster id, node names and timeline, so the peers adopted that directory's floor, holds and watermark.

**Fix.** Each directory stores a backup id, and each connection between standbys starts with it. It is the group id of the backup's first catalog log, so a catalog node's
directory of an earlier release already has one. An empty node announces the id again once it is bound, and so carries nothing between two backups.

A restarted node serves agents, coordinators and other groups only after it has met a peer of its backup. It takes no watermark from a reader until it has recovered, and serves no read once
both peers have shown another id. Status names the remedy.

**Test.** `ForeignDirectoryScenarioTest.directoryOfAnotherBackupIsRefused`, with and without the new file, and `emptyStandbyCarriesNoStateBetweenBackups`. Without the fix, the untouched nodes
lost their watermark to the other backup's.

**Rerun.** Case and control pass unchanged.

**Cost.** The file `backup`, and fields that earlier releases skip. Three empty catalog nodes start a new backup, which the other groups' directories do not join.

**Limits.** A node that still runs an earlier release is not checked. Outside group 1, a directory of an earlier release has no id until it meets the catalog, and is checked only by its first timeline.

**An independent test of the fix** read it, and saw no false refusal in an upgrade from dffd5f36 or with wiped standbys in two groups. It did not repeat the trigger.
