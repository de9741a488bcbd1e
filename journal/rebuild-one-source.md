# Rebuilding one source

**Problem.** For a dead source host, status offered only `reseed`. That backs up the empty replacement: afterwards 100 of 100 checked rows had no receipt, although the standbys had them all.

## Who accepts the break

The rebuilt source has lost its unshipped tail, so it diverges like any old disk, and rule 12 needs an operator's decision.

| Option | Result |
|---|---|
| The operator runs `reseed` afterwards, and creates the takeover file | Three more steps, in an incident |
| The command waits for the agent, and then reseeds | It blocks the terminal in which the operator must start the service |
| The command commits "accept the next divergence" | Not bound to the data: an empty or old disk that starts first would be seeded, also weeks later |
| **The data carries the decision** (`RebuildOrigin`) | Chosen. It names the generation that it replaces, so it expires with the reseed. Only an agent that reads this data can use it |

Kafka and S3 have nowhere to put an origin, but their servers run during the load. The command therefore requires `diverged` first, so that no cut has a partial load, and reseeds at the end.

PostgreSQL gets the origin as the setting `crosscut.rebuild_origin`, but `PostgresSource` does not implement `ContentInspection` yet, so its operator runs `reseed`.

The first version treated the origin as a takeover confirmation only while the source was diverged. The agent opened its snapshot, the divergence ended, and it waited for the file. It now creates that file.
A new host's empty journal would also date the alert at the source's first epoch, and so flag every cut from the first untracked write. The origin has the saved cut of the restore for that.

## Which data

The newest saved cut is wrong if another source lags: later cuts with the lost source's deltas can still be saved, and confirm waits for writes that production then lacks. The command restores all that two standbys have.

Resolving transactions as a restore does would abort prepares that live shards have committed. Leaving all to the servers' recovery does the same once the decision is deleted or lost.
So the rebuild commits those prepares whose commit the other servers' later deltas prove, and leaves the rest.

## Which writes depend on the loss

A manifest has the greatest new proof of each connection, not of each record, and a client sends a proof once. So no exact list exists. A dependent write is never in an earlier epoch than the first delta that logs a lost proof.
The list has all writes from that epoch on, and marks the deltas that log one. Following dependencies between sources would shorten it only while most sources are idle, and was not built.
An exact list needs a connection id in each shipped record.

## The empty reseed

The agent reports whether a diverged source is empty, and the command checks that. Enforcing it in the agent needs a further topology state and a change that undoes a request, and only closes the milliseconds between check and snapshot.
