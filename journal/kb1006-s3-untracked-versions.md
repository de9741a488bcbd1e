# KB1006, KB1017: S3 versions without a known token

**Found by** reading the project's records.

## A version that inherits its key's token was not counted (KB1006)

A client without the wrapper copies an earlier version onto its key, or puts the metadata that it has read. The checksum of the key still matched, so the write passed for a put whose client was killed before it journaled.

Equal tokens alone prove nothing, because two puts can have the same dependencies. So both wrappers add a nonce to a put's token, as a position that every release ignores. `InheritedTokens` compares an unjournaled
version with up to 16 before it. Counting every version that is never journaled would have needed no nonce, but would count each put of a Kafka outage.

`S3TrackerTest` has both cases. The cost is 19 characters of metadata, and one listing for a put that joins a cut before its journal entry exists. The tokens of earlier wrappers are not compared.

A seeded version is not counted either, but the whole cut of a seeding is untracked.

## A version that races with an intent is not counted (KB1006, open)

The agent sees an intent for a key and a version without a journal entry. That is also the state of every tracked deletion until its reply, so counting it would count those. Matching intents with the journal's writes
fails because a put has no intent, and waiting for the write would let a killed client delay the cuts. Only the version could name its intent, and a delete marker has no field for that. The window ends with the next marker,
after which the intent no longer counts. `S3TrackerTest` has the expected failure.

## Without Kafka, deletes, copies and multipart completions are untracked (KB1017, open)

| Option | Why not |
|---|---|
| Wait for Kafka, or fail | Production would depend on the backup's topic, and the released documents promise that these requests succeed |
| Journal it later | The wrapper does, for the producer's `delivery.timeout.ms`. The listing can be first |
| Put the token into the version | A delete marker has no metadata, and an upload's is fixed at its start. A copy would have to replace all its headers |
| Write the intent as another object | The application's listings, notifications and policies would see it, and the agent, which only reads, could never delete it |

These writes are counted, so no cut claims to be closed. `S3TrackerTest` has the expected failure.
