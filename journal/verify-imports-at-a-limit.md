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

**What remains (KB340).** A snapshot with memory keeps its run id. Someone who holds tokens from before and after it can give the later proof the earlier one's connection id. If that is imported before the earlier proof is
logged or checked, the loss flags nothing, and a token of the importer omits it. Putting the id under the MAC changes the stored proofs and every verifier, and leaves the proofs of 2.0.0 unbound; it was not built.

## Tests

`ImportLimitTest` and `DroppedDependencyTest`. KB123's expected failure demanded that a bounded token list an import below 7 forged ones, which no design can do. Its replacement checks the epoch of the importer's write on stand-ins.
Speed was not measured. Nothing changes for an import that a reply has covered.
