# KB157. A renamed local cluster started empty

**Found by** an independent test of the operator's tools.

**How it showed.** `local up` exited with 0, without the earlier holds, and created the old path again.

**Cause.** The generated configuration has absolute paths.

**Fix.** `local up` refuses a directory that has a node's data while the file names a path outside it, and names both. That covers copies,
restored directories and existing clusters, which relative paths in new files would not.

**Tests.** `LocalDirectoryTest.startRefusesAMovedCluster`. The case passes.

**Cost.** A moved cluster needs an edit of its file.
