# KB2569: reserved ports lay in the ephemeral range

**Found by** `scripts/test --large` on a machine whose ephemeral ports are 16384 to 32767. A restored PostgreSQL server of `PostgresExpiryTest` could not bind port 31026.

**Cause.** `PortReservation` ignored a range that starts below 20000, and then chose ports up to 32767, which outgoing connections also take. About 6,500 sockets had such ports. `local up` and `bench` had the same risk.

**Fix.** It stays below the range whenever that leaves 192 blocks of ports.

**Test.** `PortReservationTest.portsStayBelowAnEphemeralRangeThatStartsAt16384` checks the limit, which was 32768 before. The collision itself is not forced.
