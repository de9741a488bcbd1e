# KB5. Compaction could leave no restorable cut

**Found by** a review of the design for lost cuts, and shown by an independent test of the standbys.

**How it showed.** One row was damaged on all three standbys, and nothing had read it. The floor passed it, compaction failed, and the cuts
before the damage had already expired.

**Cause.** The floor was limited only by *known* damage, and compaction reads after the floor is committed.

**Fix.** When a new floor is due, the leader's `FloorSelector` asks all standbys to read the data from the old floor to the new one from their
devices. It commits the floor once a node of every group has finished and still has that cut. Otherwise it chooses the newest earlier cut
that is intact. An unused result is discarded after a second, or after as long as the check took.

| Option | Result |
|---|---|
| Build all new bases before the floor | Not built. It needs space for a second copy of all live data, where the reserve holds one source's base |
| Read continuously, as cuts pass the retention | Not built. The result would be as old as the previous floor |
| Read when the floor is due | **Chosen.** Damage to all copies after that read has the effect of damage to all copies of the new base |

**Tests.** `DamagedExpiryScenarioTest.keepsAnIntactCutWhenCompactionIsTheFirstReader`. The setup of
`DamageScenarioTest.repairsACutAfterExpiryHasDeletedItsDamagedFrame` relied on a floor that moved on the last report of a stopped node. That node
now stops just after the floor has moved; the assertions are unchanged.

**Cost.** Each standby reads every delta once more, and a floor follows later by that time. The floor stays at an intact cut until a later
intact cut has passed the retention. A group with a node of protocol 3 is not checked. Three messages have a new field.
