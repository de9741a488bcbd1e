# KB46: a restore that reached one standby had no lease

**Found by** the project's own records. An independent test showed its cut expire. [KB114](kb114-unreachable-catalog-leader.md) fixed the case of two reachable standbys.

**Cause.** Only the catalog's leader grants a lease, and a command gave up once two standbys were unreachable.

**Fix.** A command that is connected to only one catalog node asks it to forward lease operations to its peers (`LeaseForwarder`). A standby accepts no other operation from a peer.

**Test.** `UnreachableLeaderTest.oneReachableStandbyGrantsALeaseWhileTheCatalogWorks`.

**Cost.** A standby's certificate can place and release leases. A delayed duplicate can recreate a released lease, which lapses after 60 s. The leader must have protocol 4.

**Rerun.** A copy of the case cuts the restoring host off from two standbys, after its row is saved. It passes through standby-0 and through standby-1.
