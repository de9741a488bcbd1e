# Adding streams and replacing nodes under load

The options below were compared by reasoning; only the chosen ones were built.

## Routing keys after a shard is added

Clients hashed a key modulo the shard count. With one more shard, almost every existing key would be looked up in the wrong
one, and old and new clients would write one key to two shards, with no error.

| Option | Verdict |
|---|---|
| Consistent hashing with migration | Moves data between shards, which is a database feature of its own |
| A `hashed_shards` key in the configuration | Forgetting it is silent, and a restored copy's file is generated from the topology, which lacks it |
| Derive the count from the streams' first epochs | Clients do not see the topology, and a promotion resets those epochs |
| Put it in the name, `db/added/40` (chosen) | Names already pass through the topology, restore and promotion unchanged |

Reserved key prefixes for added shards would only duplicate the methods that take an index.

The obvious mistake is to add `db/40`. Each stand-in therefore stores the hashed counts of its data, and checks the client's.

## Waiting for admission

A stand-in refuses a stream until the topology has it. Retrying each refused request would reorder writes: the first is
refused, the stream is admitted, the second succeeds. The client instead sends one `OPEN_STREAM` before its first request to
a stream, repeats only that, and holds the rest. It costs one round trip for each stream and client, and carries the routing check.

A source cannot be removed and every cut needs its agent, so one mistyped table would stop the backup. The leader
therefore defers the change until the new agent has connected.

## Following a new address

Giving each dialer a changing address would have touched every protocol class. `RedirectingNetwork` does it below them all, like name
resolution. The old instance has the same name and certificate, and can still dial its peers. So each instance first states
the address at which it listens, and peers hear only the configured one. A node that dials a `link_address` also states the
address that it expects, because the relay may still lead to the old instance.

Hosts get the edited file at different times. That cannot form two Raft majorities, because the empty instance joins only after
both peers have switched. If a peer's file is later reverted, its high-water mark for that name is far above the old instance's,
which then needs both peers again. The standbys' data path has no such second check.

The first version kept the node's name in process-wide state that each read of the configuration replaced. A second read,
added for the certificates, silently turned nodes into commands, which state no address. Only `TopologyChangeTest` on real
processes saw it. A command now reads its file once.
