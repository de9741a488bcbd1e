# The S3 round trip over a long range

**Question.** Does a restored bucket equal production for keys, headers and sizes that the three seeds of CI do not generate?

`RoundTripTest` ran with `-Dfuzz.scale=28` in twelve JVMs, three at a time, on three cores of a shared virtual machine, with MinIO on a tmpfs.

| Seeds | Code | Result | Time |
|---|---|---|---|
| 7,000,000 to 7,001,007 | Work in progress before 40371bc3, without the fixes of KB1403, KB2702 and of tracked requests on hidden keys | All 1,008 agree | 12 minutes |
| 8,000,000 to 8,001,007 | The S3 modules of 43ab4e59 | All 1,008 agree | 11 minutes |

The generator has no multipart upload, no key that is the directory of another, and at most three metadata keys, so it could not find [KB2702](kb2702-many-metadata-keys.md). Its destination is another bucket of the same server, with the same defaults.
