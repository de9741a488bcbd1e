# KB82: a source host that reached only the standbys stopped all cuts

**Found** before this fix, as a known issue with an expected-failure test. **Symptom:** the agent received no epoch, so it placed no marker, although it could ship.

**Cause.** Epochs reached an agent only on its own connections to the coordinators.

**Fix.** While an epoch is 500 ms overdue, the agent subscribes to each unreachable coordinator through a catalog standby (`CoordinatorLink`,
`SubscriptionRelay`, `RelayedSessions`). The relay is ordered and ends with either connection, so promises work as on a direct one. It ends when the
direct connection is back. Nodes of protocol 3 skip its messages.

**Tests:** `AgentRecoveryScenarioTest`. `CoordinatorLogLossScenarioTest` disables relays where it needs a writer that no coordinator hears.

**Cost.** Cuts pause until the dialer has given up the direct connection, and each relayed epoch crosses the link twice. While it relays, a standby is
trusted with that agent's epochs. It cannot request a topology change, so seeding and the report of a break wait for the direct connection.

## A frozen follower

Status did not know that a follower existed. Its lease now names its host and directory, and `FollowerTracker` keeps the last leased cut, for a day after the lease has lapsed.
Status and the dashboard warn once that cut is 5 s behind. The state does not change: a follower is optional, and one that was killed on purpose looks like a frozen one.

**Tests:** `RestoredServicesTest.statusShowsAStoppedFollower`, which was an expected failure, and `FollowerTrackerTest`.

**Limits.** A restart of all catalog standbys forgets a lapsed follower. A follower of an earlier release is not shown.
