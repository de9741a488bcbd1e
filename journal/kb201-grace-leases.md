# KB201: released holds exhausted the leases

**Found by** a test of the lease limit (c60e3725).

Each released old cut has a lease for its grace period. These counted towards the limit of 256, so a restore's lease was refused.
`OperationValidator` now counts only the other leases. `LeaseLimitTest` showed the bug, and is its regression test. The fix has no known cost.
