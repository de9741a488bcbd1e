# Proving the writes of a token

2027-01-08. Replaces the freshness condition of [saved-tokens.md](saved-tokens.md) and [old-source-disks.md](old-source-disks.md).

## Problem

A wait compared epochs. A service that is rolled back while nobody looks continues with the same epochs, so a saved cut confirmed a
write that it lacked. The freshness condition covered only an old disk's *new* writes, assumed that a reboot takes 2 s, and made a stale
backup or a final cut refuse tokens that it had. `WaitTest` stops an agent, rolls its database back and restarts both.

Two library faults had the same effect. `importToken` dropped a token of an ended timeline, and an empty token was confirmed.

## What names a write

A proof is `(source, position, fingerprint, connection id)`, with the fields of [client-evidence.md](client-evidence.md): the end of the log, read after the reply's data. The
fingerprint is the one that a marker there would have.

| Choice | Options | Verdict |
|---|---|---|
| Wire | 24 bytes in each reply; **a frame when the log's end has changed** | The frame is sent once for each commit and connection. Requests are unchanged, and a 1.0.0 client gets none |
| Evidence | Extra elements in `Marker.fingerprints`; a new frame kind; **an index in the manifest frame** | The first would put up to a minute of commits into the marker's fsync. The second needs assembly, inventories and repair |
| Who answers | Any one node; **two with the same hash chain** | A third node can hold a history that was never saved. All three are asked at once, so a dead one costs nothing |
| Who compares | The client, from evidence that all waits share; **the standby** | The first keeps one request for each epoch, but needs a second path for old proofs, and the logic in every language |

The index is an extension of the manifest *frame*, because `DeltaManifest` is nested in stored positional records.

## Merging proofs

This was the hard part. A context must keep a proof unless another implies it, and must stay bounded.

| Option | Verdict |
|---|---|
| Keep the highest position | Wrong: a write, a rollback, a longer write. It is the mutant `rule-19-context-keeps-highest-position` |
| Keep the highest position of each run | Right for every disk copy. A memory snapshot keeps the run id |
| A new run id on each sign of a snapshot | There is no such sign. A hypervisor restores the clocks, and an idle connection survives |
| **Keep the highest position of each connection** | Right, since two copies of a process cannot both continue one TCP stream. Grows with the connections of every process whose tokens arrive |
| Ask the source whether it has an imported proof | Not built. About 30,000 queries a second on production for 50 processes and 12 sources, and the source can answer only while it has the log |
| Mark a full context as unprovable | Right, but the mark spreads with tokens. One restart too many would stop all payouts of a program that follows the 1.0.0 docs |

No bounded summary is both always right and always provable: any one of n proofs from n connections can be the only lost one, and no two
of them can be compared without the log.

### The first design, which confirmed lost writes

A scope merged only within a connection. The process's context kept about 48 proofs, dropped an older one for a later one of the same run, and a standby
accepted the run in place of a compacted fingerprint (127b7089). A snapshot with memory keeps the run, so both steps were wrong: after
48 further connections the token no longer named the lost write, and was still complete.

| Option | Verdict |
|---|---|
| Carry the epochs of merged proofs, and refuse if a break lies among them | Wrong: the break needs a client's evidence, which can arrive after the wait or never |
| Delete the merging, and do nothing else | Right and smallest. But a program that follows the 1.0.0 docs stops paying out after 512 uploads, or when one idle proof is compacted |
| Let the backup attest an interval without a rollback | It cannot while the agent is down |
| The server keeps the last position of each connection | A snapshot answers its pending requests again, so it raises that position itself |
| The server sends every commit to every client, which compares locally | 1,000 commits a second for each of 2,048 connections |
| One sum of fingerprints in the token | The positions must still be listed, and sums of overlapping sets cannot be united |
| **The client presents its proofs once a second, and replaces those that the log contains** | One request for each client and server, not one for each import. The same request is the [evidence](client-evidence.md) |

That deleted runs from tokens, proof frames, manifests and the source interface, and the verdict `IN_RUN`. Every token is now exact or incomplete.

The price is the case that no summary can serve: a process that imports the proofs of over 128 connections between two checks exports
incomplete tokens. The limit is a header of 8 KiB, because a longer token would fail the requests of a program that never waits. Checks
every 25 ms start at 96 proofs. A lower threshold would run them constantly in a program whose connections fit anyway. A process's token
in a gap is now `UNPROVEN`, as a scope's was; the next one is provable.

Scopes are needed anyway. A process's context that has seen a lost write names it for good, and so does every importer.
Dropping a lost proof automatically would be the fault of `importToken` again.

### A wrong guess about TCP

Two copies of a process *can* continue one stream. A snapshot has a pending read; the host answers it and is rolled back; the snapshot
answers again with as many bytes, which the client's TCP discards as a retransmission. The next proof would replace the lost one. A clone can
take over a stream in the same way, at any byte, and its replies then follow the other copy's proof.

| Option | Verdict |
|---|---|
| Each proof frame repeats its predecessor's fingerprint (7fe9e278) | Wrong until the clone's next commit, since no proof frame is sent before it |
| The fingerprint in each reply | Not built: a reply can start with one copy's bytes and end with the other's |
| A checksum for each flushed batch | Not built: the client would have to hold replies until it arrives |
| **Each frame ends with the CRC32C of all frames since the first proof** | A reply is accepted only if its sender has sent every earlier byte. Otherwise the client reconnects and resends |

The CRC excludes the earlier checksums, because data followed by its own CRC leaves a constant state. It has 32 bits, as the log's part of a fingerprint has.
Requests are unchanged, and a 1.0.0 client gets no checksum. A write's reply grows from 49 to 53 bytes. In a loop, encoding and decoding it took 39 to 45 ns
against 20 to 28, which is under 1% of one core at 424,000 writes a second. No benchmark run has compared the two.

`ClonedServerTest` splices two servers' replies. With the predecessor's fingerprint, the client returned the clone's row with the original's proof, or a
value that was half of each.

## Batches

Waits of one epoch shared a request, because their verdicts were equal. Now each token differs, and a request for each would need a TLS
connection for each. The client sends a batch at most every 5 ms, of one epoch, so a busy process has about 30 connections to a standby.

## Measurements

`cffb1d6` and this change, alternately, on `crosscut local up` (80 ms link, a local `wait_address`) on 32 cores at a load average of 30 to 53. One client
made 1,500 writes in sequence and waited for each concurrently, and then waited 200 times for a saved token. The load dominates the spread.

| p50 / p99 in ms | Before | After |
|---|---|---|
| From a write's reply | 105 / 157, 110 / 163, 116 / 180 | 108 / 158, 123 / 190, 106 / 155 |
| A token that is saved | 5.8 / 8.9, 6.3 / 12, 6.3 / 17 | 4.4 / 8.8, 6.3 / 20, 4.6 / 8.2 |

A first version read the watermark again after the long poll, and took 116, 115 and 113 ms against 107, 107 and 113. In a loop, merging a
reply takes 14 ns, and exporting and importing a full token of 2,800 characters 6 to 8 µs.

On `cffb1d6`, the steps of `WaitTest` ended with the row absent and `SavedCut[epoch=405, flagged=false]`. An empty token got a cut too.

## What the simulation found

`TokenChecker` now asks the simulated standbys, and also checks that nothing is refused without a loss. That part failed twice.

- An innocent proof without a fingerprint was called lost because a clone had been reported near it. It is now unproven.
- A crash loop of over 64 runs pushed a proof's run out of the index, in 17 of 12,800 seeds. That ended with the runs.

## The switchover and `stranded`

Neither has a time limit in its code. `stranded` compares markers and runs. A planned switchover needs each agent's confirmation
within 500 ms of the fence, and a host that returns with an old disk sooner than that is the same case as one that returns after the check.
No message can follow the last one, so that case stays, and a wait confirms none of its writes. The simulator's waits no longer pause for 2 s after a rollback.
