# Generations: one mechanism for seeding, reseeding and promotion

## The problem

The first version of the store assumed that every source has one history, from epoch 1 and an empty state.
Four requirements break that: attaching to a service with data, a backlog that the source has dropped, a source
that lost its disk, and backup after a promotion. Each needs a snapshot, and each can leave deltas of an old
history on some standby at epochs that the new history also uses.

These options were reasoned about, not built; only the last was.

| Option | Why not |
|---|---|
| Scan the state and mix the rows into the ordinary deltas (a fuzzy snapshot) | Needs no new storage, but rule 9 demands an exact position, and a restore could not tell where valid cuts begin without a second marker type |
| Keep one epoch-indexed sequence per source, and let the agent choose where the new history starts | An agent with an empty disk cannot know the highest marker on a standby that it does not hear. That node would keep a delta of the old history under an epoch of the new one, with a broken chain for ever |
| Continue the old history after a promotion, from the final cut | Saves one copy of the data, but only when the same standbys are reused. A real failover needs standbys in another region, and so a full copy anyway |
| **A generation, committed in the coordinators' log** | Chosen. Its first epoch is unique and above every marker, so it names the history |

## What follows

- The topology only grows, so the newest one describes every earlier cut, and a standby needs one version, not a log.
  Its version is the epoch of its last change, which stays monotonic after a loss of all coordinator disks.
- A manifest names the topology version that its agent knew. A standby with an older one holds no cut past its own
  version, so it cannot save a cut that omits a new source. Dropping such manifests was the first idea; it would have cost a resend.
- The agent opens the snapshot *before* it asks for the generation. The other order lets a record of the first epoch's
  successor into the snapshot, and then no marker can be placed.
- An agent that dies while seeding loses its snapshot, and its successor starts another generation. Resuming would
  need a snapshot that outlives the process, which most real sources do not offer.
- A new generation would hide a lost disk, so an automatic reseed first checks the markers of two standbys. That also
  stops an agent from starting generation after generation while the link is down.

## Bases as sequences

A base is cut into parts of 16 MiB that have the form of deltas. Shipping, forwarding, inventories, repair, scrubbing
and restore then needed no second code path. One huge delta would have worked too, but its frame list lives in memory
and in one log entry: 4 million entries for a terabyte. The seeder opens its own connections, because an
acknowledgement describes one sequence, and because its frames must not queue ahead of a delta's.

## Flagging cuts after a break

The simulation had found cuts that were saved *after* a source lost its disk but *before* anybody noticed, and that held
writes depending on the source's new history. It cannot be prevented: after a reboot with an old disk the service may not
wait for backup (P5), so it answers with an old epoch, and another host's marker may still be unplaced.

So the flag must start early enough. Each manifest carries the newest cut that the agent knew to be saved while its
source was still intact. All markers of that cut were placed before the loss, so it is closed; every later cut is
flagged. In a healthy cluster this gives up two or three cuts that were in fact closed. Making each cut wait for a second
round of confirmations would give up none, and would add a round trip to every loss window.
