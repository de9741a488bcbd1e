# KB114 and KB46: the catalog's leader is the unreachable standby

**Found by** an independent test of failover (KB114), and in the project's own records (KB46).

**Symptom.** All three standbys ran, and the operator's host reached only the two followers. `promote`, holds, `acknowledge` and `retention lower`
timed out. A restore ran without a lease, and its cut expired.

**Cause.** Only the leader answers an operation on the catalog log, and nothing gave the followers a reason to replace it.

**Fix.** When such an operation is unanswered for 1 s and exactly one catalog node is unreachable, the command sends `ElectWithout` to the other two. A follower
then drops that node's Raft messages until the next term, for at most 5 s. To Raft that is a partition, so its safety is untouched, and the leader may be of an earlier release.

Forwarding was rejected. It would let a standby's certificate submit releases and promotions, which only an operator's may, and a forwarded duplicate could
recreate a released hold or lease.

**Test.** `UnreachableLeaderTest`; without the fix, the promotion and the lease time out when the leader is cut off. The case of KB114 and its control pass.

The script of KB46 finds the leader as the node without which a command fails, so its set-up cannot succeed any more. A copy
enables MicroRaft's log and takes the node that logged its election last; its trigger and check are unchanged. That copy and its control pass.

**Cost.** A new operation, sent only to nodes of protocol 4. The first command waits 1 s and an election. If the two reachable nodes cannot reach each other either, each
request leaves the log without a leader for 5 s; requests back off to one in 48 s. Saving cuts does not use the log.

A restore that reaches only one follower has [its lease forwarded](kb46-lease-through-one-standby.md).

**An independent test of the fix** read the change and the copy of KB46's script, and ran neither. The copy is as strict as the original: the partition, rate limit,
writes and verdict are unchanged. It reads the leader from the logs directly before the partition, and its second call only prints the elections.
