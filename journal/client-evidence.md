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
| Who gets the proof | The standbys, through `wait`; the service, in a handshake; **the service, in a request of its own once a second** | Few clients wait. A handshake (127b7089) needs the application to use that server again, and had no imported proof. Other requests do not grow |
| Why believe it | **A MAC from the epoch key, the cluster, the timeline and the source** | No application can invent one, and it is void in a drill or after a promotion. One SHA-256 for each commit, and about 16 bytes for each proof of a token |
| What it causes | `diverged`; **the break of a copy's writes** | The client may have talked to a refused clone. That break flags, and holds the last closed cut |
| When it is checked | In the handshake; **as a read** | The first makes the client's writes wait for a read and an fsync |
| How often it is sent | Once; **until the log contains it** | The service can crash, or be rolled back again, before it has stored the proof |
| Which operation | A new one; **`OPEN_STREAM` of the empty name** | Release 1.0.0 closes the connection for an unknown operation, and the client would resend it for ever |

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

## A deleted log

A service deletes a segment seconds after its cut is saved. The run id then judged a proof, and a snapshot with memory passed.

| Option | Verdict |
|---|---|
| Keep the log longer | An hour is 54 GB at 15 MB/s |
| Collect fingerprints on the commit thread | A crash loses the newest, which are those that clients hold |
| Read a segment before its deletion | It has left the page cache by then |
| **The trimmer reads each block's header and trailer, in steps of 1 MiB, and stores them before it raises the trim position** | No change to the commit thread. 18 bytes a block, and at most 4 million blocks |

A proof that is older is neither replaced nor evidence. A wait for it still needs its fingerprint on the standbys.

## A later break

After a rollback that the backup notices, every client presents evidence, mostly of writes that the backup has. The agent used to ignore
all proofs from before the reseed, and so also those of an earlier, unnoticed loss.

| Option | Verdict |
|---|---|
| Always move the break's start to the proof's saved epoch | Flags the closed cuts that have the lost writes, which are what the operator needs, and adds a hold to nearly every rollback |
| Do so only beyond a margin of some seconds | An old token from a queue still does that, and a loss within the margin is missed |
| Compare run ids | Misses a snapshot with memory |
| **Ask the standbys whether the break's last closed cut has the proof, as a wait does** | Exact, and needs no stored state. Agents already send requests on that connection |

An automatic reseed accepts no loss.

## Tests

With evidence in every simulated run, nine scenario cases failed; those that were read had a second, earlier break, because an image's `saved-epoch` is up to
5 s old. It would also hide a failure of the agents' own detection. So proofs keep their MACs only before a source can have lost a write, when any
evidence is false, and from the first image without an agent on.

`ClientEvidenceTest` makes a memory snapshot by editing `history`, and fails without the stored fingerprints. `ClientEvidenceScenarioTest` fails
without the question to the standbys. The mutants are `rule-12-client-evidence-flags-from-its-epoch` and `rule-19-service-vouches-for-any-proof`.

`peak.toml` at `--scale 0.1` passed once with these checks, at a load average near 50. Their cost at the full peak was not measured.

## A token that only a wait sees

A standby that answers `ABSENT` has seen evidence, but cannot verify it: it has no key, and any application can send a token.

| Option | Verdict |
|---|---|
| The wait client imports a refused token | Not built: `crosscut wait` and HTTP callers have no connection to the service |
| The agent verifies the proof and reports it | Not built: it needs a second store of detection epochs, or each repeated wait would undo an `acknowledge` |
| **The standby adds the proof to its votes, and the writer leaves it in a file for the service** | The service's check and its `lost-writes` apply unchanged, also if it is down at that time |

The agent checks the MAC first, so an invented proof costs no fsync. A standby keeps 16 proofs of a source, because any proof of a lost history
has a saved epoch before all of its lost writes. A first version repeated all 16 in each vote, which raised the link's return traffic by 15% in
`AbandonedUploadScenarioTest`, whose checker sends invented proofs. Each is now sent once on a connection. `WaitTest` flags once through a client, and once through a wait alone.

## What remains

No protocol can flag a loss whose last proof is gone: the execution in which the client's request never arrived leaves every node in the same state.
In two more cases the proof arrives, and nothing is left to compare it with:

- **The fingerprint has expired.** Take a snapshot with memory that loses a write at position p, and an execution without it. Both have one run id, and differ
  only in the fingerprint at p. Once the service has discarded it, both present a valid MAC for an unknown value. Bounded state must discard it some
  time; flagging both would flag every healthy cluster for each old token.
- **A later break hides the loss.** Its last closed cut c precedes the proof's epoch. In one execution the proof's history forked before c, and in the other it
  continued c and was lost by the later rollback. The log between c and the proof is gone in both, and one fingerprint does not reveal its predecessors. A proof
  would need the fingerprint of each unsaved marker, of which an outage has any number. Flagging both is the first option of [A later break](#a-later-break).

The standbys have since got the key, and [store such evidence themselves](kb10-refused-wait-flags-nothing.md).
