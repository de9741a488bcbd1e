# Bounding the stand-ins' sessions

2027-01-08.

## Problem

A server kept one deduplication record for every client and every upload, for ever. Deleting one is unsafe by itself: a server without
the record cannot tell a new session from a retry. With the deletion alone, `SessionExpiryTest` applies a resent message again.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Expire after a time, and have clients stop retrying earlier | A suspended client's monotonic clock stands still, and it then duplicates a write |
| The client ends its session | A killed client never does |
| The server issues increasing session ids | An fsync for each connection, and a new session for each idle client |
| Compare the request's token with the newest deleted timestamp | A new client's token is zero, and a reboot can lower a clock that a reply has shown |
| **The handshake says which requests are resent, and after which log position they were first sent** | No clock, and no byte in a request |

A resent write without a result is refused only if a record was deleted whose writes may follow that position, and the session's present
record starts after the write. The second condition was missing from my first design. A new write can create the record again, and a
further retry would then have found a record without the old result, and applied the write twice.

Two generations replace an index by age: expiry is one range deletion in a checkpoint's batch. At most two generations exist, each of
65,536 records plus the sessions of one 250 ms checkpoint interval.

## The resulting behaviour

A client has one session for each server, and one for each upload. The server keeps the results of a session's unanswered writes, in
two generations of about 65,536 sessions, and deletes the older generation when the newer is full. A resent write whose result may
have been deleted fails with `SESSION_EXPIRED`. New writes of that session succeed. A refusal is not stored: a resent write without a
result fails if a later write of its session has one. It gets the code of its refusal, or `CONFLICT` after a restart or 65,536 other refusals. A transfer is executed instead.
