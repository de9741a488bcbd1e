# KB2151, KB2153, KB2157: the index's locks differed from the store's

**Found by** an independent tester of the archive. The scripts are in `journal/repro/archive/`.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| KB2151 | One absent object stopped all archiving | Extending its lock failed the commit, so the scrubber never ran | The locker reports it as damaged, and continues. The scrubber rewrites it, or locks it once it is put back |
| KB2153 | After a move, `verify` listed locks that the copies lacked | Only dates that had risen since the previous index were applied, and `verify` printed the index | A round that finds the keys or the index without their lock first locks all packs, and that index for the longest date. `verify` reads each object's lock, omits the unprotected cuts, and reports the packs to the leader |
| KB2157 | The lock of a hold without an end lapsed while no cut was saved | Only a commit renewed it | A round also commits if that adds a lock |

Storing the location in the index was rejected for KB2153: it misses a bucket that is replaced under the same URL, and changes the
format. The keys and the index are locked last, so their locks show that the packs of this store have theirs.

**Tests.** `ArchiveLockTest`, and `ObjectStoreTest` for MinIO's responses.

**Cost.** Five more requests in each round, and one more for each object in `verify`. After a key rotation, or a kill between a commit
and the lock of its index, one round repeats the lock of every object, and that index stays as long as the longest hold.
