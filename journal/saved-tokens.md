# Waiting until a token is saved

2027-01-08. [write-proofs.md](write-proofs.md) has since replaced the freshness condition and the shared requests.

## Problem

A payout cannot be undone, and a failover loses the last fraction of a second. The application needs to know when its writes
are safe, within milliseconds of the cut and without an operator's key.

## "Saved epoch is at least the token's" is wrong four times

Each case was found by reading the code, and is in `TokenRulesTest`.

| Case | Why the comparison says yes wrongly | Rule |
|---|---|---|
| Token of an ended timeline | The next timeline's cuts pass its epoch within seconds | Only cuts that the token's own timeline added count |
| Token of promoted services whose agents have not started | They count epochs from 1, and the inherited watermark already has their timeline | The same rule |
| A source lost acknowledged writes | Later cuts lack them, and a service with an old disk issues old epochs again | No token from before the reseeding is confirmed |
| One node's watermark | A promotion by the other two can drop it | The two-node read that `status` uses |

A first version of the third rule confirmed tokens up to the break's last closed cut. The old disk refutes that: its new writes
carry such epochs. Refusing every token after a break was rejected too, because cuts stay flagged for good and payouts would never resume.

Timelines come from the topology and not from the catalog log, so that waiting needs no Raft leader.

## Transport

| Option | Verdict |
|---|---|
| The saved epoch in the services' replies, through the control block | No new port, but it needs every future connector's help, and cannot answer after a failover |
| The monitoring HTTP server | Anyone on the path between the regions could answer "saved", and opening it also opens the dashboard |
| The backup's own protocol with a restricted certificate role | The client would need its codec, and each application a key to rotate, to protect only epoch numbers |
| **HTTPS with the standby's certificate, at an optional `wait_address`** | The JDK suffices, and applications hold no secret |

None of the first three was built. The client asks every standby, so no timeout has to notice a failed one. A verdict depends only on the
timeline and the epoch, so callers share requests: about ten a second for each process and standby, at any payment rate.

## Latency

One run on a local cluster with two replica groups, an 80 ms link and 300 payments a second, on 32 cores at a load average of 67. A
local `wait_address` bypasses the emulated link, so add 40 ms to the first row and 80 ms to the second.

| Wait | Count | p50 | p99 | Lower bound, p50 and p99 |
|---|---|---|---|---|
| From a write's reply | 2,000 | 112 ms | 164 ms | 90 and 139 ms: the rest of the epoch, and one way |
| Token that is already saved | 200 | 6.5 ms | 10.7 ms | Two reads of the catalog |

## Tokens from an old disk, before the break is reported

A host that reboots with an old disk opens the epoch after its old journal, and may not wait for the backup (P5). A client that
talks only to it gets a token whose epoch was saved long ago. To reproduce that, a database's and its agent's directories were replaced
with copies from epoch 43, the control block was deleted, and only the service was started. For a new write in epoch 44, `wait`
answered "Saved in cut 251".

| Option | Verdict |
|---|---|
| Compare the token's physical time with the cut's | Makes a payout depend on wall clocks, and merging a token of a later saved epoch drops that time |
| Services mark their tokens until the agent has verified the disk | Changes the token, the wire format and every connector. A context could not tell when to drop the mark |
| Require a cut whose markers follow the request | Needs no assumption, but adds about a round trip to every wait |
| **Require a cut that is proven to have ended at most 1 s before the wait began** | Chosen, and the only one built |

The host placed the newest cut's marker before it lost its disk, and no later cut is saved until the break is reported. Its new tokens
therefore appear at least one reboot after that cut. A fresh backup meets the condition at once, so no wait becomes longer, and the
proof is the age's, from monotonic clocks. The same reproduction now gives `pending`, then `history_break` once the agent runs.

Two details followed. A request lasts 2 s, so with a steady backlog of over 3 s none would ever succeed; the client therefore sends how long
it has waited. And a caller could join a request whose answer was delayed across the reboot, so only waits that start in the same 250 ms share one.

The price is that a stale backup confirms not even a token that it has. One case remains: a timeline that has ended gets no
fresh cut, so its final cut confirms by epoch alone, also if a break was never reported. [old-source-disks.md](old-source-disks.md) closes it.
