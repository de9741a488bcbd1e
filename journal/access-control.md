# Roles and the audit log

## The problem

Every operator's key could read all data, release holds and promote, and only a standby's process log showed a decision, without a name.
An access review asks for least privilege and for a record of who did what. The record must not cost a restore any of the degraded cases in
which it works: no leader, one standby, a full disk.

The options were compared by reading the code. Only the chosen ones were built, and none was timed.

## Roles

| Option | Verdict |
|---|---|
| A table of roles in `crosscut.toml` | Every host has a copy, and an old copy would grant the old rights |
| A certificate extension | Release 2.0.0 would ignore it, and treat a monitor's key as an administrator's |
| **A suffix of the identity URI** | 2.0.0 refuses such a key, and its own keys, without a suffix, stay administrators |

`Acceptor` applies `AccessPolicy`, so a new listener or message type needs an administrator until someone lists it. Commands also compare their
own certificate with a table. Without that, `promote` would stop the follower and lock its directory before the first denial.

A first guess was that queries only read, and that leases are harmless. Three requests were neither:

- `ReadReport` makes a standby persist the reader's watermark (rule 10), so a monitor could have declared any cut as saved. A standby now adopts it
  only from a standby or an administrator, and otherwise awaits it from a peer. If the only two running standbys cannot reach each other and differ,
  another role's reading is unconfirmed, as with one standby.
- `CheckProofs` as a dependency check can flag cuts.
- The grace period of a released hold is a lease with the epoch as its id, so `ReleaseLease` would have acted like `cuts release --now`.

## The audit log

| Option | Verdict |
|---|---|
| Entries in the catalog's Raft state | Atomic with catalog decisions, but restores and `recover` run without a leader. `RecoverRetention` rebuilds that state from less than the log, and every snapshot would carry the entries |
| Entries in the topology | It has a size limit, needs the coordinators, and reaches every agent |
| The lease of a restore as its record | It is optional and asynchronous. A short restore, or another client, reads without one |
| **A set on each node, merged by union** | No quorum. An entry is not atomic with its decision, so it is written first |

The node that has authenticated the request writes the entry, with the result `requested`, and then executes it. A decision of a leader also waits
until a second node has the entry. The result replaces it afterwards. So a decision can be listed without having happened, but not the reverse. The waits
have timeouts, and a failed write is repeated in the background, because a failover matters more than its record.

A standby sees frames being read, but not the cut or the output directory. A command therefore declares those, and the standby records a read
without a declaration by itself. One entry for each connection was rejected: a restore has up to nine, and replaces them after each failure.

With a plain ring buffer, a restore key could have displaced every decision. The limit removes the oldest entry of the largest group, by operator and kind.

The file is rewritten as a whole, on a worker, with concurrent changes in one write. An entry has about 100 bytes, so a full log has about 1 MB.

A simulated connection has no certificate, so the simulation records nothing, and has no additional task or connection.
`AuditServiceTest` runs the log on simulated disks and networks.
