# KB302: a scan returns a transfer without a write that preceded its commit

**Found by** an independent test of the fix of [KB288](kb288-scan-omits-a-transfer.md), which caused it.

**Symptom.** A transfer's prepare for its last shard was delayed by 1.5 s. Another client wrote a row to a prepared shard, and then deleted the row on the last shard that
would have made the transfer conflict. A concurrent scan of the prepared shard returned the transfer's row, but not that write. A later scan has both. Cuts do not use scans.

**Cause.** A scan adds the rows of its snapshot's prepares that commit, also if the transfer took its last lock after the snapshot.

**Fix, in part.** A scan omits a prepare of the decision shard. Its presence proves that the decision follows the snapshot, so no row of the snapshot depends on it.
The other shard of a two-shard transfer is prepared last, and therefore is not affected.

**Open.** With three or more shards, the other shards are prepared concurrently. Their servers do not know whether the decision preceded the snapshot. That needs
the decision's time in the protocol, or a scan that holds back new prepares; neither was built. The fix of KB288 stays, because that bug needed no delay and no conflicting row.

**Tests.** `WaitingScanTest.scanOfTheDecisionShardReturnsNoTransferWithoutAnEarlierWrite` fails without the fix.
`scanOfAnotherShardReturnsNoTransferWithoutAnEarlierWrite` is an expected failure.

**Fixed on 2027-01-09.** The commit of a prepare carries the transfer's *lock timestamp*, which is the driver's timestamp between the last prepare and the decision. A scan adds the rows only if
that is at most the timestamp of its snapshot's last record.

| Option | Verdict |
|---|---|
| The clock in the decision's reply | It is only an upper bound, so a write that depends on the transfer can have a lower timestamp, which brings back KB288 |
| The decision record's own timestamp | Exact, but a repeated decision must return it, which changes the stored decisions and session results |
| **The lock timestamp** | Chosen. All that the transfer depends on precedes it, and all that depends on the transfer follows it |

A server that finishes a transfer for its driver does not know that timestamp, so the scan takes a new snapshot. That needs a driver that was silent for 3 s.
A driver of release 2.0.0 sends none either, and its transfers are added as before, because a new snapshot for each could starve the scan.
`scanOfAnotherShardReturnsNoTransferWithoutAnEarlierWrite` now passes for a driver and for a recovering server.
