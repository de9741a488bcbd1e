# KB6. A held cut was lost although another group had a copy

**Found by** a review of the design for lost cuts, and shown by an independent test of the standbys.

**How it showed.** After a move, all copies of a held cut in the old group were damaged, and that group could not reach the new one. The floor
passed the cut, and the new group deleted the only intact copy.

**Cause.** A group keeps a base only for the held cuts that it is responsible for, and the floor counted its copy as intact.

**Fix.** `FloorSelector` passes no held or leased cut that only another group has. The [check before each floor](kb5-compaction-read-first.md)
finds damage that nothing had read.

**Test.** `DamagedExpiryScenarioTest.keepsAHeldCutThatOnlyTheNewGroupOfItsSourceHas`.

**Cost.** Nothing expires until the groups reach each other or the hold is released, so the standbys can fill meanwhile.
