# KB224: full standbys did not resume while their newest cuts were lost

**Found by** an independent test of the standbys.

**How it showed.** The standbys were full, and one row was damaged on all three. No cut was saved after the retention had passed.

**Cause.** The floor stayed at the newest intact cut until a later one was saved (rule 14). That cut needed space, which only the floor frees.

**Fix.** If a full node requests a floor at a lost cut, the leader first moves the floor to the newest intact cut, so that it has been read. It then leases that cut,
and moves the floor on. A lease below the floor does not lapse until a later cut is reported intact. The damaged source has no base at the new floor, so
`LostHolds` deletes its deltas on the same [evidence](kb37-hold-on-a-lost-cut.md) as for a held cut, but only on a full node.

**Tests.** `DamagedExpiryScenarioTest.fullStandbysResumeAlthoughTheirNewestCutsAreLost`, which was the expected failure, and
`fullStandbysKeepTheNewestIntactCutUntilALaterOneIsSaved`. The checker's exemption for cuts that need a frame destroyed on every disk now includes the lost cuts from the floor on.

**Cost.** One more copy of the live data until a later cut is saved, for at least 60 s. After the deletion, an agent can no longer repair those cuts by sending a delta again.
A catalog leader of an earlier build lets the lease lapse, and a node of such a build outside group 1 does not report that it is full.

**What remains** is part of KB37. The deletion needs all three nodes of the group, and is omitted if the source moved to another group after the floor.
