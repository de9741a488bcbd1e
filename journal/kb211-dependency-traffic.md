# KB211: a standby's traffic grows with the sources that each client uses

**Found** by `ScaleTest`, after the [fix of KB11](kb11-write-dependencies.md) caused it. Its clients use every source, and three times the sources give a standby twice the bytes.

**Cause.** Each group's share of a cut then depends on every source, and each of those dependencies is stored and checked.

**Open.** It is a cost, and gives no wrong answer. A delta has at most one proof for each connection, and `ScaleTest` requires that the traffic grows no faster than the
number of sources, within the same loss window.

A client could replace its proofs by that of an acknowledged write which has carried them. That was not built: a process with concurrent requests has new proofs before
any acknowledgement, and the check of one source would then rely on the release, the key and the disk of another.
