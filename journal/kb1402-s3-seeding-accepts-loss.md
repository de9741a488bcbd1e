# A seeding accepted a bucket's loss (KB1402, KB1015)

**Found by** an independent tester of 8636c883. MinIO returned with an old disk while the agent had an object still to read. The 404 started an automatic reseed, and the
latest cut had 10 rows without their receipts, unflagged. Without a reseed, the cuts until the next listing stayed unflagged (KB1015).

The check of the cut's newest version ([s3-markers.md](s3-markers.md#lost-data)) had already ended both cases as they were reported. Three ways remained:

| Loss | Why it passed |
|---|---|
| Of any version but the newest, shortly before a reseed | Only a listing finds it, and the seeding discarded the index and the digest |
| During the seeding | The snapshot's node had no newest version, and the snapshot did not list what was gone |
| Before a seeding that is interrupted and repeated | The last marker was then the snapshot's, which had nothing to compare |

**Fix.** The agent passes its last marker to `Source.openSuccessorSnapshot`, unless an operator has accepted a loss. The snapshot's node inherits that marker's newest version, and names it as its
baseline. After the last object, `HistoryComparison` lists the bucket again, compares the baseline's digest, and asks for each of its recent versions that the listing lacks. A replaced old version may be absent.
An interrupted seeding passes its baseline on.

The digest cannot tell an expired version from a lost one. So it is compared only if the baseline is less than a day old, or younger than the days of every lifecycle rule that deletes versions. The SDK does not parse MinIO's
actions that delete all versions of a key, so a rule that expires current versions, or has no known action, counts as one day. A rule that was removed during the outage gives a false divergence. If the marker topic has lost the baseline, only the
newest version is checked. Nor does the topic name the versions from the `max_upload_s` before the previous seeding, until a listing's digest covers them. An old disk lacks the newest version too.

| Alternative | Why not |
|---|---|
| List in `verifyMarker` | Every takeover calls it, on the thread of the closure |
| Give the old digest to the new generation's first listing | It would report a loss after each outage that is longer than a lifecycle rule |

**Cost.** A reseed lists the bucket once more. Nodes have format 2, which earlier releases cannot read.

**Tests.** `ReseedTest`, and the last step of `S3BackupTest`; for KB1015, `S3SourceTest.lossOfTheLastWriteStopsTheNextMarkerWithoutAListing` and `lossThatOnlyAListingFindsInvalidatesTheCutsSinceThePreviousOne`.

**Expected failure.** `ReseedTest.lossBelowTheNewestVersionFailsTheSeedingWithoutTheMarkerTopic`.
