# KB1508, KB1707, KB1808, KB2205: what the agent cost a PostgreSQL server

**Found by** an independent tester of 8636c883; KB2205 by a tester of the later code.

| Bug | Cause | Fix | Cost |
|---|---|---|---|
| KB1508: 129 checkpoints in 30 s with a small spool | `BASE_BACKUP` reports its size after the checkpoint | The free space is first compared with the databases' sizes, less their unlogged and temporary tables | A connection to each database before a base backup |
| KB1707: a frozen agent delayed a shutdown by 60 s | A WAL sender waits for its client until `wal_sender_timeout` | The agent's connections set 5 s. A stream that has been unread for that long is opened again within the call | The server logs each such timeout |
| KB2205: each agent restart leaked a WAL sender | A sender that waits for a checkpoint does not notice that its client has left | The label of a base backup is the slot's name, and the next one terminates its predecessors | None |
| KB1808: `idle_replication_slot_timeout` invalidated the slot during a base backup | The slot was acquired only to advance it | It is passed to `pg_replication_slot_advance` in every interval | A function call twice a second |

A damaged page or an unreadable file (KB1207) cannot be found before the checkpoint, so the agent's backoff covers those.

**Tests.** `ProductionLoadTest`. That of KB1808 is skipped before PostgreSQL 17, and has run with `CROSSCUT_POSTGRES_VERSION=18`.

The 5 s also limit how long a paused agent keeps its WAL senders from its successor (KB2207): a takeover with only three took 13 s instead of 60.
