# The dependency token

| Question | Options | Choice |
|---|---|---|
| Naming a stream | A name that the application configures; the topology's index; a hash of what the server reports | The hash, 8 bytes. A mistyped name would silently untrack every write, and an index needs a connection to the backup |
| Entries for each stream | One; one for each history | One for each history. Keeping only the newer timeline would drop the very dependency that a failover has lost (rule 22) |
| Object versions and Kafka transactions | A kind for each | One kind, an item with an id in the connector's notation, so the coordinators and the library know no service |
| A full context | Refuse the read; drop the oldest; omit and mark | Omit and mark. The next write counts as untracked, and its position replaces the mark. A counter, not a flag, because an omission can race with the write that carries an earlier one |
| Authentication | A MAC, as the stand-ins have | None: the servers cannot sign. A false token therefore flags a cut, but cannot stall one |
| Encoding | Protocol Buffers | 60 lines by hand, so that the library has no dependency and another language needs only a page |

The vectors were written by a separate Python encoder, from the specification. An empty token has 6 bytes, and one with a PostgreSQL position 19.
