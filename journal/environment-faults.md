# Faults of the host's environment

2027-01-09. The first four were reproduced on real processes, and the fifth was found by reading.

| Fault | Cause | Fix |
|---|---|---|
| With a full or read-only temporary directory, agents exited in a burst, and the promotion after one failed | Only a saturated link selects zstd, which was extracted at its first use. The other three libraries were already in `native/` | zstd is there too. Every command that handles frames loads it at its start, so another class path fails early and names the directory |
| After a cleaner had emptied `/dev/shm`, a restarted standby waited for its dead peer | The process went on writing to the unlinked continuity record | A timer writes a missing record again. A check in `recordCounter` would miss an idle node, which is the state after the loss of the primary region |
| A name with two addresses was reached only at the first | `getByName` | Nodes, commands and both client libraries try the next address after a failure, and keep one that works. A listener takes the first that its machine has |
| `init` crashed on an IPv6 literal without brackets | Its last group was parsed as the port | `init` adds the brackets. `Address.parse` refuses text that is itself an IPv6 literal, such as `::1:7400`, because it has two readings |
| Without direct I/O, `verify` read the page cache | The fallback logged at debug level | The file is evicted before it is read, and the node warns once. A file system with a cache of its own can still hide damage |

The address rotation is kept for each host and port. With one for each name, a stopped server would keep changing the address of its neighbours.

The timer changed the simulator's schedule, and exposed a fault of its checker: a read that overlaps a promotion with `--accept-loss-after` may still return the dropped cuts.

## The control block

Emptying all of `/dev/shm` on a running cluster showed a second case of the same kind: no cut was saved until every service was restarted. The service now copies its block into a new file, switches to it, and then links
the name. An agent checks its block's inode after the stores for a marker, so every store that a marker relies on precedes the deletion and is copied. A lock around each access was rejected, because a preempted holder
would stall a write (P5). Instead an access that overlaps the copy is repeated. `DeletedControlBlockTest` covers both.

A standby's witnessed markers are in `/dev/shm` too, and rely on being lost together with the continuity record. So they are written again first, and the record waits for their file.
