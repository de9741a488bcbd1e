# Proving the age without wall clocks

2027-01-07.

Cut `e` holds every write acknowledged before epoch `e + 1` was proposed. A standby therefore needs a reading of its
*own* monotonic clock that certainly precedes that proposal.

- **Echo the latest nonce.** The bound is loose by one trip plus the nonce's staleness, so 10 ms of precision needs
  100 nonces a second for each pair of standby and coordinator, and a paused link stops improving it.
- **Echo the nonce plus the time since it arrived** (chosen). The coordinator adds what its own monotonic clock
  measured, less a drift margin of 0.2%. Staleness drops out, the best sample wins, and the only slack left is the
  fastest one-way trip. Every coordinator tracks this, so a new leader has it at once.

A reading is tagged with the kernel's boot id, not with a process id, so it survives a restart of the standby
process. After a reboot that node has no proof for old cuts; the reader takes any other node's, and otherwise says
that only wall clocks are left.

The epoch record travels with the watermark between standbys. Looking it up in the node's own
store would make a node that is still repairing report the age of the last cut it held, not of the saved one.

## Epochs that nobody opened

A marker stops before the first record of a later epoch. If a forged token put that record there before the epoch was
opened, the cut lacks writes that its age claims. The first defence was to place no marker until the source's epoch had
been announced. That handles an epoch far ahead. One slightly ahead looks exactly like a token that outran its
announcement. `ForgedTokenTest` shows the result when the fix below is removed: a proven age of 317 ms at a loss window of
397 ms, and of 98 ms at 106 ms.

1. **Ask the leader, and drop the evidence if it never opened the epoch.** This is no proof. A token forged just before the
   proposal, or while the agent is down or cut off, is confirmed as opened.
2. **Use the previous epoch's record whenever a marker stops short.** Each honest token that outruns an announcement would
   add a whole epoch to the reported age.
3. **Measure from the last moment at which the source showed no later epoch** (chosen; the only one built). Every write
   acknowledged before that moment precedes the marker, whoever made the token. The agent reads the source's epoch about
   five times an epoch, every 10 ms once the announcement is nearly due. It journals the time from that reading to the
   announcement as the marker's *age margin*. The standby subtracts the cut's largest margin from the record's readings.
   The margin is 0 when no token was early.

An agent that was cut off from the coordinators for 10 s would double the age with such a margin. It therefore measures
from the newest record, less the advance of the standbys' readings between the two records.

The price: an agent that starts while its source already shows later epochs has no reading for the markers in between.
Those cuts claim no freshness, and the age keeps growing from the last proven cut until that backlog is saved.

Option 1 remains as the report, in `unopened_epochs` of status. The leader answers only after its next commit, so a deposed
leader raises no false alarm.

## An estimate in the same field was a wrong answer

Status first put the wall-clock estimate into `age_ms`, and said so in `age_evidence`. With the coordinators' clocks
stepped an hour ahead and all standbys rebooted, it showed 0 ms at a loss window of 15 s, and the checker counted
it. A script that reads one field would have been fooled the same way. `age_ms` is now null without a proof.
