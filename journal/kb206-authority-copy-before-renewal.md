# KB206. An authority file from before a renewal could not rotate keys

**Found by** an independent test of the fix of KB120.

**How it showed.** After `rotate` and `retire`, the earlier copy of `authority.pem` returned. The failover's `rotate --name` exited with 2,
and `rotate` exited with 0 and renewed nothing; both worked on dffd5f36. After `rotate` alone, `revoke` exited with 0 and deleted the
current key file without revoking that key.

**Cause.** The authority dropped the certificates that `trust.pem` revokes, and knew none of their successors.

**Fix.** It adopts the unrevoked certificates that it has signed from the key files in its directory. `rotate --name` also accepts a
configured node or operator without a certificate.

**Tests.** The three tests of `OutdatedCopyTest` whose names end in `AfterTheCopy` failed without the fix.

**Cost.** None. A later key whose file is elsewhere stays unknown: `revoke` misses it, and `rotate` can need its name.
