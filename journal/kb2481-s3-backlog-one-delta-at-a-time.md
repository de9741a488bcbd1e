# KB2481: an S3 backlog was downloaded one delta at a time

**Found by** a link outage of five minutes on real services.

**Symptom.** 3,000 deltas of three objects each drained at 64% of the link, although the server was on the same machine.

**Cause.** The cursor knew only the next marker, so each delta cost at least one round trip. Its downloads also started only while the source thread was reading.

**Fix.** The agent announces the journal's later markers (`SourceCursor.addLaterMarker`). The cursor plans up to 1,024 deltas or 4,096 objects ahead, and each finished download starts the next.
Figures: [large-objects-and-backlogs](large-objects-and-backlogs.md).

**Tests.** In `ReadAheadTest`, a server answers only once it has the requests of eight deltas. `SpooledBlobsTest` checks the announcements.

**Cost.** Up to 32 concurrent requests to production while a backlog drains, instead of 16.
