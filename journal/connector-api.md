# The connector API

## Problem

The backup had two interfaces for a service, but could not use a second one. `ClusterConfig` had a list of stand-ins, the agent command and
`RestoreDirectory` constructed the stand-ins' classes, and the drill and `stranded` imported their store, log and client in 36 places. `Source` had 22
methods, most of which only a control block needs. A marker was two `long` arrays. An `IOException` from a source ended the agent, which suits
a local disk, but not a connection to a server.

## Finding and configuring a connector

`ServiceLoader` finds each `Connector`. The reader of `crosscut.toml` removes a connector's tables from the parsed tree, binds them to its record
with the same mapper, and prepends the table's name to the error's path. So line numbers and suggestions need no code in a connector.

| Option | Result |
|---|---|
| A record for each connector, bound by the shared reader | Chosen. `ConfigFilesTest` kept all its expected messages with `[[standin]]` read in this way |
| One `[[source]]` table with a `type` key | Not built: it breaks existing files, or needs both forms |
| An untyped map for the connector to parse | Not built: each connector would repeat the line index and the suggestions |
| A class loader for each connector | Not built. It would isolate library versions, but the start-up cache covers only the class path. A connector must use Crosscut's versions of Netty and Jackson, or shade its own; the S3 SDK's Netty client is the first candidate |

A saved source already stored its `service`, so that value selects the connector of a restore, and no stored format changed. The price of typed tables is
that coordinators and standbys need the jar too, only to read the file.

A stand-in is also a *node*, which Crosscut starts, monitors and gives a role. `StandinConfig` therefore implements `NodeConfig` as well, and
`Role.STANDIN` stays in the platform. An external source is no node.

## Positions

| Option | Result |
|---|---|
| Opaque bytes for each stream | Chosen. A marker of 1.0.0 maps to 16 bytes for each stream, in both directions |
| One opaque value for the whole source | Not built. It is smaller for a stand-in, whose streams share a log, but `cuts show`, the hash chains and the dependencies of rule 24 are per stream |
| A `long` for each stream, plus opaque state | Not built: an S3 cut has no such number |
| Bytes that sort in position order | Not built. It would let a standby compare them, but only the writer election orders positions, and that has the source |

Two uses are not fully opaque. The stored hash chains cover the first 8 bytes of each position, because those of 1.0.0 covered the offset and
not the fingerprint; `MarkerEntry.computeHash` covers all bytes. And a write proof in a token is an offset and a fingerprint, so a source that issues proofs
uses the encoding `LogPosition`, which the standby decodes without a connector.

## Core and capabilities

`Source` keeps nine required methods, `close`, and the optional `reconnect`. Seven interfaces have the other 14. The agent calls all of them
through `SourceAdapter`, which has the result for a missing capability. Default methods on one interface would have been less code, but
`promote --planned` must know before it seals anything that one source cannot be sealed. Missing support never passes for success: a drill
fails, a list of stranded writes is incomplete, and `dump` refuses.

## Failures

| Option | Result |
|---|---|
| End the process, as before | The spare takes over and fails too, and status says only that the agent is unreachable |
| Treat it like a trimmed log | Not built: each lost connection would reseed the source |
| Repeat only the failed task, while others go on | Not built, because it is unsafe: an admission could overtake a failed seal (rule 16), and a session the check of a marker (rule 12) |
| Repeat all tasks in order | Safe, and equal to a slow disk for the rest of the agent. But a log segment that stays unreadable would block the snapshot of the reseed that gets past it |
| Repeat in order, but abort bulk reads | Chosen (`RetryingWorker`) |

A cursor that fails has passed an unknown number of records to the encoder. My first design reopened it at the last marker, and skipped that many
records. That costs a counter on the per-record path, and would splice two histories if the service rolled back in between. So the
session restarts at the standbys' resume point, as after an agent's restart, which costs a round trip and at most one window of frames. A failed snapshot ends the
seeding, and the missing base starts another after 3 s.

Only a connector's exceptions are retried. A failed write of the marker journal still ends the process, because only recovery can establish its content.
One task was not idempotent: it appended a generation's first marker, and then called `retainFrom`.

`SourceFailureScenarioTest` failed in all 14 cases before the change, each with the agent's end. The fault `SOURCE_CALL_FAILURE` fails calls before, during
and after their effect, and the mutant `rule-29-continue-failed-cursor` reads a failed cursor again.

### An unseal behind a failing call

The strict order broke P5: after a cancelled switchover, the unseal waited behind a call that kept failing, and the service went on refusing writes. And a seal that
had waited there was applied long after its cancellation. Five cases of `SourceFailureScenarioTest` failed. Aborted reads did not block the unseal.

| Option | Verdict |
|---|---|
| Queue the unseal although the thread is stalled | Not built: it still waits for the failing call |
| Call it at once, outside the queue | Not built: the failure may have broken the connector's connection |
| **Also unseal after each `reconnect`, and let each delayed seal or unseal check that it still applies** | Only the unseal overtakes, and no rule orders it after another task |

New connections end the election, whose inspection waits in the same queue. So a writer with a failing source unseals once it holds two standbys' votes again.
A process that has not inspected its source since its start claims no vote, and a call that hangs without an error occupies the thread. Both still need
the [manual unseal](../docs/reference/standins.md#sealing).

## The three kinds of source

Only the first exists. The other two columns are a design, with no code or stub in the API.

| | Local (rules 2 to 6) | Replicated (20 to 23) | External (24 to 29) |
|---|---|---|---|
| Table | `[[standin]]` | The same, with replicas | `[[postgres]]`, `[[kafka]]`, `[[s3]]` |
| Position | Offset and fingerprint | `LogPosition` of the Raft index and a fingerprint with the term | PostgreSQL: system id, timeline, LSN. Kafka: topic id, leader epoch, offset. S3: journal offset and a set of versions |
| `placeMarkers` | Raises `open_epoch`, and reads the control block | Relays the epoch, and finds the first committed entry of a later one | Reads the end positions (rule 25), which are only a proposal |
| Durable in | The marker journal | The service's log; the journal is a cache | The coordinators' log (rule 27) |
| `verifyMarker` | Run and fingerprint | Term and fingerprint at the index | Timeline history, or leader epochs |
| `retainFrom` | The control block | Each replica's trim floor | The slot; nothing for Kafka and S3 |
| `openSnapshot` | A state store checkpoint | The same, on any replica | A base backup; a read of each topic; a listing of versions |
| `IOException` | Local I/O | The replica is down | Any lost connection |
| `EpochStamping`, `Admission`, `Sealing`, `LossEvidence` | Yes | Yes, as log entries | No |
| `MarkerProgressStore` | Yes | No | No |
| `BlobAccess`, `UploadListing` | Yes | Yes | S3 has the first |

**Replicated sources add** a capability by which the agent asks for the markers that the log already determines, each with the time of its entry, instead of
placing and journaling them. `SourceConfig.getHost` becomes one host for each replica, and a source gets several agents. The writer election must then
follow progress: today only an agent whose source fails [releases its votes](one-writer.md#a-writer-whose-source-fails), and one with a stalled disk keeps them.

**External sources add** one capability with two methods: list the dependencies of the included records that lie beyond a proposal, and extend a proposal to
cover given dependencies. Both take `Position`s, so the coordinators relay bytes, and the agent of the named stream compares and merges them. That is what lets an S3 position
be a set. A cursor then reads to a committed marker as it does now. They also add a preflight capability for `doctor`, a host in the `[[agent]]` table (rule 29), and
a start of restored servers that are not nodes, before `awaitService`. The 64 KiB limit allows about 1,000 versions beyond the journal prefix in a cut; a larger set must go into records.
`createRestoredConfig` assumes an output directory, so a restore into an existing Kafka cluster or bucket needs a target table, as a restore on many hosts does.

## Evidence

`example.textlog` is a connector in the system tests that imports only the API and the platform. Its positions are text of variable length, and it has no source capability.
`ExternalConnectorTest` packs it into a jar, removes the test classes from the class path, and runs it beside a stand-in on real processes: configuration errors, backup, a missing file,
restore, drill, reseed, follow, promote and `stranded`. It found one fault outside the API: the writer of `crosscut.toml` omitted the parent's name from a nested table.
