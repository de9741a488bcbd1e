# KB169. A follower with a hung disk filled the standbys

**Found by** an independent test of the standbys, which froze the warm copy's file system.

**Cause.** The lease is renewed on an event loop that does not depend on the disk, so the floor never passed it. `restore` and `promote` had the same mistake.

**Fix.** `LeaseRenewer` watches the owner's progress: reads from the standbys, and a follower's durable cuts. After 60 s without any, a follower releases
its lease until it continues. A restore keeps its cut but stops limiting the floor, because it also reads nothing while it verifies its output.

**Tests.** `ProtectionExpiryTest`.

**Cost.** A follower that continues after its cut has expired copies each source again. After such a pause of a restore, the standbys may build
bases for its cut, and it reads its unfinished sources again. A catalog leader of protocol 3 refuses that kind of lease, which then lapses.
