# Evidence from clients

2027-01-08. Follows [write-proofs.md](write-proofs.md) and [one-writer.md](one-writer.md).

## Problem

A source is rolled back while its agent is down or cut off, so no backup node has heard of the lost writes. A client that saw one
goes on to write to another service, and the cut with that write was not flagged. The client held a proof that the log lacks, and only
`wait` used it. In `WaitTest`, no break was ever reported.

## Design

The options were reasoned about; only those in bold were built.

| Question | Options | Verdict |
|---|---|---|
| Who gets the proof | The standbys, through `wait`; **the service, in a handshake** | Few clients wait. Requests do not grow, and 1.0.0 ignores the end of a handshake |
| Why believe it | **A MAC from the epoch key, the cluster, the timeline and the source** | No application can invent one, and it is void in a drill or after a promotion. One SHA-256 for each commit, and 25 bytes in a proof frame |
| What it causes | `diverged`; **the break of a copy's writes** | The client may have talked to a refused clone. That break flags, holds the last closed cut, and makes `wait` distrust run ids in its span |
| When it is checked | In the handshake; **on a background thread** | The first makes the client's writes wait for a read and an fsync |
| How often it is sent | Once; **in every handshake, for the client's last eight connections** | The service can crash, or be rolled back again, before it has stored the proof. Uploads have connections of their own |

Only the writer reports. Clients also present healthy proofs to an old image, which lacks them all. A proof names only synced records, so
a crash or a power loss leaves no evidence.

## Where the flag starts

| Option | Verdict |
|---|---|
| The proof's epoch | Wrong: the first lost write can be much older |
| The start of the run that follows the proof's run | A memory snapshot forks inside a run, and the proof's run may be unknown |
| The newest saved cut when the evidence arrives | Wrong: the client can reconnect an hour after cuts have resumed |
| **The newest saved cut that the lost history knew, inside the MAC** | That cut has this history's own marker, so by rule 6 each write that it lacks has a later epoch |

The agent stores that epoch in the control block. The service copies it to `saved-epoch` every 5 s, for a reboot after which the agent
stays down. An older value only flags more cuts.

## Reporting once

The service keeps the greatest lost position for each run id and saved epoch, at most 256 of them, with its open epoch at the detection. A
proof at or below that position changes nothing. The agent reports an entry unless a break starts early enough and was reported in or
after that epoch, so it needs no state. A break that spans the proof is renewed, because each new one holds a cut.

A wrong guess: comparing the report with the *proof's* epoch needs no positions. But a clone's clock can stand still, and its writes after an
`acknowledge` would then go unflagged.

After a rollback that the backup notices, every client presents evidence. The agent ignores proofs from before the reseed that follows a break, as it
ignores the tails of earlier generations. An automatic reseed accepts no loss.

## What remains

- A process's token whose lost proof was [merged](../docs/client.md#scopes) after a memory snapshot is still confirmed, but with `flagged` set until the
  acknowledgement. Its other proofs match by fingerprint, so no run id is consulted. Refusing it needs the merged epochs in the token.
- After a memory snapshot, a proof whose log segment is deleted is judged by its run id, and passes.
- A client reconnects only for its next request to that server, and presents no imported proof.
- Evidence that first arrives after a later break of the same source does not move that break's start.
- The simulator has no client connections, so only `ClientEvidenceTest`, `LostWritesReportsTest` and `WaitTest` cover this. They make a
  memory snapshot by editing `history`. The cost at the peak load was not measured.
