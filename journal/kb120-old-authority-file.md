# KB120. A revoked key worked again after a rotation

**Found by** independent tests of topology changes and of the operator's tools.

**How it showed.** `certificates rotate` with the backup copy of `authority.pem` replaced `trust.pem` without saying so, and running
standbys accepted a revoked operator.

**Cause.** `trust.pem` was derived from `authority.pem` alone, and a process kept only its latest reading.

**Fix.** The authority adopts the signed revocations and the retirements in `trust.pem`, refuses a copy that lacks the newest authority, and
writes and reports `trust.pem` only if it changes. The last revocation list of a retired authority stays in that file. Nodes and wait
clients keep every revocation that they have read. Nodes ignore a file with outdated authorities or those of another cluster.

**Tests.** All nine tests of `OutdatedCopyTest` failed without the fix. `AuditTest.clientTrustsOnlyUnrevokedStandbysOfItsCluster` covers the
wait client, and was not run without the fix. Both cases pass.

**Cost.** A process that starts with an old `trust.pem` has nothing to compare it with. An old `authority.pem` does not list later keys, so
it cannot revoke them.
