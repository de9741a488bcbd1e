# Resuming a restore, and following

**Problem.** A killed restore had to start again. A warm copy needs the same ability, and a promotion must finish it
without reading its data.

| Option | Outcome |
|---|---|
| A progress file written after each flush, with replay from there | Rejected by reasoning. The store can be ahead of the file. Replaying "key refers to blob A" over a store in which the key already refers to blob B deletes B |
| One atomic batch for each delta | Rejected: a delta has no size limit while the coordinators are down |
| A frame index inside each batch | Rejected: two standbys can divide one delta into different frames |
| **The record count and the hash chains inside each batch** | Chosen. No record is applied twice, and no flush is needed for correctness |

A blob is copied when its record is decoded, and the batch waits for it. A resumed delta therefore never recreates a
blob that its skipped records deleted.

Resolving transactions was not safe to repeat. A crash could keep one store's deletion of a decision and lose another
store's commit, and the repetition would abort half of a transfer. The stores are now flushed between the two steps,
and the digest is stored before them. This was found by reasoning; no test injects that crash.

The follower applies cuts in rounds over all sources, so it takes larger steps when it is behind. It flushes once a
second instead of using RocksDB's write-ahead log, which would write every byte twice.

The lease is acquired in the background. Waiting would not obtain it sooner, and would add 10 s without a leader.
