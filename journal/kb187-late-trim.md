# KB187: a queue trimmed messages too late

**Found by** an independent test of the clients, stand-ins and connectors. With `retention_s = 8.2`, a message was readable 0.83 s after its
retention; the bound is 0.51 s.

**Cause.** A sample interval of 256 ms took two maintenance intervals of 250 ms, and delays both the sample and the trim.

**Fix.** The next sample is due one maintenance interval earlier.

**Test.** `QueueExpiryTest` exceeded the bound at 8.2 and 16.1 s without the fix.

**Rerun.** 0.33 s.

**Cost.** Up to twice as many age samples for a partition.
