# KB121. A rotation as root made trust.pem unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** On an installed host only root can write to `tls/`. Afterwards `trust.pem` belonged to root with mode 600, and no node
could start.

**Cause.** Every file was replaced by a new private one of the caller.

**Fix.** Root gives a file the owner of the one that it replaces, and a new key the owner of `trust.pem`. That file also keeps its mode. The
failover procedure says to use root.

**Tests.** `OutdatedCopyTest.filesThatRootWritesBelongToTheServiceUser`, which needs root, and `replacedTrustFileKeepsItsMode` failed
without the fix. The case passes.

**Cost.** None.
