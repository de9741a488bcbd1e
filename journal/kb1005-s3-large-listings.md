# KB1005: a large S3 listing made the next write untracked

**Found by** reading the project's records.

**Symptom.** A listing of a bucket's top-level directories made the context incomplete once they had 4,000 versions. So did any `ListObjectVersions` with common prefixes.

**Cause.** A plain listing names no versions, so the wrappers list the versions of its range afterwards. They read every version below each common prefix, and stopped after four pages.

**Fix.** A common prefix shows only that it has some current object, and any one would have given the same reply. So once a page ends with 16 versions of a prefix that the reply has shown, and has a current object of it, the lookup continues after that prefix.
It also continues after a key of which it has 16 versions. A prefix with only deleted keys is still read whole, because its absence reveals each deletion. For `ListObjectVersions`, one short listing finds a version of each common prefix.

**Tests.** `RevealingReplyTest.largeListingRevealsEachKeyAndOneObjectOfEachDirectory`, and a case of `test_s3_replies.py`. Both reduce the page size to 16, and failed before.

**Cost.** One short request for each large directory of a reply, in sequence. The bound rose from 4,000 to 32,000 versions, so a range with that many delete markers takes eight times as long as before.

**What remains.** A range above that bound. A continuation token that this client has not received is opaque, so its range starts at the prefix. Each page would repeat all earlier ones, so the bound stays at 4,000 there.
