# KB145: a reused standby address was unreachable

**Found by** an independent test of topology changes.

**Symptom.** Running processes never reached a node at a replaced standby's former address.

**Cause.** `RedirectingNetwork` mapped each address to its first owner.

**Fix.** A dialer passes the node's name, and a connection is redirected only if that node has had the address.

**Test.** `ReusedAddressTest`. It was an expected failure before the fix.

**Cost.** None.
