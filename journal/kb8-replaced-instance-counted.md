# KB8: a replaced standby counted as a copy

**Found by** the project's own records, and shown by an independent test: with further faults, `promote` lacked a confirmed row.

**Cause.** Only a node's own file said which instance of a peer is current. A standby with the earlier file confirmed cuts with the old instance.

**Fix.** Each standby stores the addresses that its peers have had (`PeerInstances`), and sends them to its peers. It exchanges no state and no Raft message with a peer at a
replaced address. Such an address is valid again once both other standbys have it in their files.

**Test.** `ReplacedInstanceScenarioTest`.

**Cost.** A file and a message of protocol 4. A standby with an outdated file works with one peer only, and logs why. Moving a standby back to an earlier address needs both others.
