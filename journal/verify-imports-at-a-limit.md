# Verifying imports at a limit

2027-01-09. Ends [KB123](kb123-forged-import-unorders.md) and [KB203](kb203-greatest-import-evicted.md).

## Problem

An authentic import of one scope orders every later write and token of its process, and a forged one must affect no other work. Only a service can tell them apart.
A process kept 1,023 unverified imports and a token 7, and both dropped the rest. So enough forged imports displaced an authentic one, and two expected failures showed it.

## Options

| Option | Verdict |
|---|---|
| Sign each epoch with a public key | Not built. A client gets the key only from a service, so one that has not connected yet, or never does, still has unverified imports. So do the tokens of release 2.0.0. Each token would grow by 64 bytes |
| Refuse every import beyond the limit | Not built. A process without a service client verifies nothing, so honest tokens would fill it after 1,023 epochs, which is 102 s |
| Make the greatest omitted import the token's timestamp | Built and undone earlier: one cookie failed 20 of 20 honest writes of other scopes |
| Hold the writes until all sources have answered | Not built. One cookie would stop a process whose directory lacks a source, for good |
| **Verify inside the import, and refuse only that token if this fails** | Chosen. The cost of a forged token falls on the call that imports it |

## Design

- Imports with one epoch and MAC count once, so honest traffic has one entry for each epoch that no reply has reached.
- An import that would leave more than 5 entries first asks a server. So the tokens of a `StandinClient` are complete while any of its servers answers.
- If none does, the process keeps up to 1,023 entries, and refuses further ones with `UnverifiedImportException`.
- A token with 6 or more entries may have omitted lesser ones, and its least entry bounds their epochs. That needs no new field, and also holds for the tokens of 2.0.0.
  Its importer needs a reply or an authentic import of at least that epoch. If all entries are forged, it needs the clocks of all sources, or it refuses the token.
- A context without a verifier keeps the greatest entries, so its tokens pass that bound on.

Applications import tokens in callbacks, which run on a connection's thread. So the verifier has its own connections and thread. A server that has missed the 5 s timeout is not
waited for again until it has answered, so an outage blocks one import and not each.

## Dropped proofs

Rule 22 lets a bound drop a proof if the next write says so. `DependencyVersions` numbers each new dependency and each drop. An acknowledged write that has appended a record confirms
the version at which it was called, because later writes depend on that record. Without this, a process that imports cookies of ever new connections would mark a write for each, although
every evicted proof had long been logged. A token has a flag for an ordering import that none of its writes has logged. It is encoded as an unverified import of timestamp zero, which 2.0.0 ignores.

## The connection id of a proof

The MAC omits it, and a context merges imports before any service sees them. So a token with a changed id replaced the proof of a lost write, also in the importer's token.

- Replies and imports are now kept apart, and an import replaces no reply.
- An import replaces another only within one run id, which the MAC covers. A rollback of a disk changes it. My first version also required this of replies, and logged a second proof for each connection that spans the first write of a run.
- A replacement with a wrong MAC reaches the service, which counts the write as untracked.

That left KB340, which [connection-id-mac.md](connection-id-mac.md) ends.

## Tests

`ImportLimitTest` and `DroppedDependencyTest`. KB123's expected failure demanded that a bounded token list an import below 7 forged ones, which no design can do. Its replacement checks the epoch of the importer's write on stand-ins.
Speed was not measured. Nothing changes for an import that a reply has covered.

## The resulting rules for scopes and imports

`client.createScope()` returns a client for one unit of work, such as a payment. It costs a few objects, and shares the connections
and the timestamps of replies. **Use one for everything that ends in a wait.**

| | A scope | The process's context |
|---|---|---|
| Its token names | What was written, read or imported through it | That, for the whole process and its lifetime |
| Proofs | One for each connection, at most 512 | One for each connection, at most 128: under 8,000 characters for 24 sources |
| After a service has lost writes | Only the scopes that saw them are refused | Every later token is refused, also that of each importer, until those processes restart |
| An import orders | All writes and tokens of the process, if it is authentic | All writes and tokens of the process |
| After a service has refused an import as forged | Every later write fails too, as do those of a scope that imports its token | Writes fail until the client has read the clock of every source, which covers all that the forged token can hide. With a `ServiceDirectory` that lacks a source, create a new client |

The client presents its scopes' imports to a server ahead of the next request, and the server ignores the forged ones. Until then, the tokens of other contexts carry them.
No import is dropped at a limit. Instead `importToken` and `importOrdering` block, for at most 5 s and also in a callback, while the client verifies the imports:

| When | The client needs | Otherwise |
|---|---|---|
| More than 5 imports would be unverified. Authentic ones of one epoch count once | Any server | It keeps up to 1,023, and then refuses the token |
| The token has 6 or more, so it may have omitted lesser ones, and no reply has reached their epochs | Any server if one of them is authentic, and every source of the cluster if none is | It refuses the token |

A context without a `StandinClient` verifies nothing, so forged tokens can fill its own tokens for good. If it imports untrusted ones, create a `CausalContext` for each request instead of a scope.
An importer with the library of 2.0.0 ignores omitted imports, so follow the order of an upgrade.

A context drops a proof only for a later one of the same connection, or when its service has checked it. With more proofs than fit beside those imports, the token is
*incomplete*: it orders writes and carries its newest 128 proofs, but a wait for it ends with `UNPROVEN`, as does one for any later token of an importer.

The next write on each connection is untracked after the process has:

- imported an incomplete token, or one whose exporter made no write after its own `importOrdering`;
- had to remove a proof that no write had logged yet, which takes over 1,024 connections between two writes.

`StandinClient` presents the proofs of its process's context to their servers once a second, also while the application is idle, and replaces those
that a log contains by the end of that log. It does so every 25 ms while a context that is exported has over 96. A process's token can thus name writes of other
clients. It stays provable unless the process:

- imports the proofs of over 128 connections between two checks, as from six processes that each use 24 sources;
- has no `StandinClient` for a source whose proofs it imports;
- imports or keeps a proof that is older than its source's last 4 million log blocks, which is about an hour at 1,000 commits a second.
