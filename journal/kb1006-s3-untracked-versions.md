# KB1006, KB1017: S3 versions without a known token

**Found by** reading the project's records.

## A version that inherits its key's token was not counted (KB1006)

A client without the wrapper copies an earlier version onto its key, or puts the metadata that it has read. The checksum of the key still matched, so the write passed for a put whose client was killed before it journaled.

Equal tokens alone prove nothing, because two puts can have the same dependencies. So both wrappers add a nonce to a put's token, as a position that every release ignores. `InheritedTokens` compares an unjournaled
version with up to 16 before it. Counting every version that is never journaled would have needed no nonce, but would count each put of a Kafka outage.

`S3TrackerTest` has both cases. The cost is 19 characters of metadata, and one listing for a put that joins a cut before its journal entry exists. The tokens of earlier wrappers are not compared.

A seeded version is not counted either, but the whole cut of a seeding is untracked.

## A version that races with an intent was not counted (KB1006)

The agent saw an intent for a key and a version without a journal entry, and took the version for that intent's. A plain pattern causes this: an upload through a presigned URL, which the application
then copies and deletes through the wrapper.

**Fix.** `JournalTail` matches each intent with a later write of its key. A put has no intent, so a version with a complete token in its metadata is no match. A version without an entry and without a token of its own is counted unless
its key has an intent without a result. The closure waits up to 200 ms for such a result, which normally takes milliseconds. A version with an inherited token is now counted beside an intent too.

**Cost.** That wait, only for such a version, and one HEAD for each write of its key until the intents are matched. A write whose intent is before the marker can match a later intent of its key, which counts a tracked version.

**Tests.** `S3TrackerTest.unwrappedPutBeforeATrackedDeletionIsUntracked` failed before. `JournalTailTest` has the wait.

**What remains.** The intent gets no result in time: its client was killed or paused, or its request has failed or has deleted an absent key. For a killed client no fix exists. The bucket and the journal are the same whether it sent its deletion, or
another client did. `readerGetsTheDependenciesOfAClientKilledBeforeItJournaledItsWrite` requires the count 0 for that state, and the expected failure `versionThatRacesWithAnIntentIsUntracked` requires 1. For a failed request,
the wrappers could journal that the intent has no result. That needs a new kind of entry, which earlier agents would count as an untracked write.

## Without Kafka, deletes, copies and multipart completions are untracked (KB1017)

**Fixed for a copy that replaces the metadata.** If its intent is not acknowledged, both wrappers store the token in that metadata, as for a put. `copyThatReplacesTheMetadataHasItsDependenciesWithoutKafka` and a case of `test_s3_replies.py` failed before.

**No fix exists for a deletion or a completion within the other promises.** Let the client reach only the S3 server, and be killed after the reply. The request must succeed (P5), so the bucket is the only place for its token. A delete marker
has no metadata, and an upload's is fixed before its parts. So the bucket and the journal are the same for any causes of that write. A reader in another process can then make it a dependency of a cut, which must include it.

| Option | Why not |
|---|---|
| Wait for Kafka, or fail | Production would depend on the backup's topic, and the released documents promise that these requests succeed |
| Journal it later | The wrapper does, for the producer's `delivery.timeout.ms`. The listing can be first |
| Turn any other copy into one that replaces the metadata | The wrapper would have to repeat every header. The SDK does not return the bytes of values outside ASCII, so production's objects would change during an outage |
| Write the intent as another object | The application's listings, notifications and policies would see it, and the agent, which only reads, could never delete it |

These writes are counted, so no cut claims to be closed. `S3TrackerTest` has the expected failure.
