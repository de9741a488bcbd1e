# The order and outcome of resent writes

2027-01-08.

## Problem

Two wrong answers, both reproduced by `ResendTest` through a proxy that drops replies.

1. A put is committed, its reply is lost, and the address then leads to a promoted service. The refused handshake failed every
   pending request with `INVALID_REQUEST`, which means "not applied".
2. `put(k, first)` is refused, `put(k, second)` is applied, and both replies are lost. The server stores no refusal, so it executed
   the resent first write, and `k` ended as `first`. `SEALED` did this as well as `CONFLICT`.

## Which refusals cover an earlier attempt

| Code | Sent | For a resent write |
|---|---|---|
| `CONFLICT`, `OVERLOADED`, `UPLOAD_LOST`, `SEALED` | Only after the search of the session's results | Stays "not applied" |
| `INVALID_REQUEST` | Also for another cluster, timeline or stream, before any search | Becomes `UNAVAILABLE` |
| `NOT_ADMITTED` | Before the search. The client then sent the write under a new sequence, so it could be applied twice | Becomes `UNAVAILABLE` |
| `STORAGE_FAILURE`, `DOWNLOAD_LOST` | Never for a write: a failed commit gets no reply | |

The client lists the codes that it trusts, so a code that is added later is unknown by default. It reuses `UNAVAILABLE`, because
programs written for 1.0.0 already treat that code as unknown. Making every refusal of a resend unknown is simpler, but a client
that reconnects during a switchover would lose its definite `SEALED`.

## Keeping a refusal

Only the last option was built.

| Option | Verdict |
|---|---|
| Keep refusals in the session table | A crash before the next checkpoint loses them, while the later write is in the log |
| Log each refusal | A sealed log must not grow, and every reader of the log would have to skip the records |
| Log a refusal just before the session's next record | Keeps the exact code, for a new record kind in the backup's input |
| **A write without a result, in a session with a later result, was refused** | No stored byte, and the evidence is the later record itself |

The price is that the answer is always `CONFLICT`, whatever the lost refusal said. If no later write was applied, the resend is
executed, which keeps the order too. The steps of a transfer and an upload's commit are exempt: some succeed without a record, and
all are correct at any later time.

## Two more of the kind

- A server that admitted a stream between two pipelined writes applied the second, and the client then repeated the first. The
  stream now stays closed on that connection until the client opens it again.
- An upload closed its source after the commit, so a failing `close` reported an applied upload as failed.
