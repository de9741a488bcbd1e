# KB2566: an S3 spare kept the files of its start

**Found by** [reading](review-read-paths-s3-recovery.md). A spare opens its connection for the warm-up, and took over with that one, also after `ca_file` or `journal_properties_file` had changed.

**Fix.** The connection has a hash of both files, and of the trust store and key store that the latter names. `S3Source.isReady`, which a takeover calls first, opens a new connection if that hash has changed.
Closing it after each warm-up would have been simpler, but every takeover would then create its clients again.

**Test.** `S3InspectionTest.spareReadsChangedFilesAtItsTakeover` failed before. It changes only `journal_properties_file`.
