# A stand-in with an empty disk

## Problem

An empty directory waited for the agent to admit its streams, and the agent admitted every stream of the topology, also of a diverged source.
Within one boot the control block still had the admission. So a stand-in that had lost its disk answered "not found" for saved rows.
`SourceHostTest` showed that on real processes.

## Options

The service cannot tell a new directory from a lost one. Only the backup knows.

| Option | Verdict |
|---|---|
| A command that initializes each new directory | Exact, but a new source would no longer start unaided, and an init script would run it on the lost disk too |
| Trust the topology's generation | A source that never needed seeding keeps its first generation for ever |
| Delay the admission | The admitted count also sizes each marker, and markers are placed before the standbys are heard |
| **A separate confirmation** | Chosen. The elected agent gives it once a session ships, which follows the comparison with the standbys' markers |

The confirmation names the block's `history_version`, so that of the lost directory does not hold for its replacement. After `crosscut reseed`
the new generation's session confirms the empty state. A directory that has served a stream never waits again (P5).

The cost is that a new source's first write also waits for its agent's first session. That also weakened the simulation: its "old" disks were now often copied before the
first admission, and so acted like empty ones. The copy now waits until every source serves.

A promoted service has [a check of its own](kb25-empty-promoted-directory.md).

## Deleting a large object

A second wrong reading of the disk: the blob of every deleted object counted as backlog until `retain_from` passed the deletion. One object
above the free space or `backlog_limit_bytes` therefore dropped a backlog of half a second. But shipping a deletion needs no blob.

| Option | Verdict |
|---|---|
| Leave blobs out of the limit | An outage could then fill production's disk |
| Count only the blobs that the backup needs, always | A scan of all obsolete blobs ten times a second |
| **Scan only when the cheap total exceeds the limit** | Chosen. The blobs whose own record is trimmed are deleted at once, so the limit still bounds the disk |

A large object that is deleted before it is shipped is a real backlog. One such blob may exceed the limit for 5 s, in which a current backup ships it.
