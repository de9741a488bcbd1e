# KB183: a restore could not continue after one failed fsync

**Found by** an independent test of the clients, stand-ins and connectors. It failed single fsyncs of a restore with EIO. After that of RocksDB's
MANIFEST in a table ingestion, the same command exited 1 in 2 of 2 runs. A kill there was harmless.

**Cause.** The ingested table was deleted after the failure, although the MANIFEST named it.

**Fix.** None of its own. Since a restore verifies what an earlier run wrote (KB115), it restores a damaged source again.

**Test.** No test of the project injects this fault, which needs a preloaded library.

**Rerun.** The second run warns, restores that source again and exits 0.

**Cost.** That source's progress is lost.
