# KB154: a released cut got no grace period

An independent test of the standbys released the last cut before a long outage, and could not hold it again. `ReleaseHold` granted the grace
period only below the floor candidate, and that cut is the candidate itself. The comparison now includes it.
Test: `ProtectionExpiryTest.lastCutBeforeAnOutageGetsAGracePeriod`.

Cost: during an upgrade, a catalog member of protocol 3 applies such a release without the grace lease. That mix was not tested.
