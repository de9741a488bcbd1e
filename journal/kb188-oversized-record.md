# KB188: an oversized record stopped all cuts without a cause in status

**Found by** an independent test of the clients, stand-ins and connectors. A connector passed a record of 17 MB. Status said "still sending", and the
standbys dropped its frame as damaged in each retransmission.

**Cause.** Nothing checked `RecordSink.MAX_RECORD_BYTES`.

**Fix.** `SourceAdapter` checks each record of a cursor or snapshot. It also limits a marker's positions to 8 MiB, because a manifest has the same
frame limit. Stored records are not checked.

**Test.** Without the fix, `SourceLimitsTest` saw no failure for the record or the marker.

**Rerun.** The agent is `source_failing`, and status names the size and the limit.

**Cost.** A record between 8 and 16 MiB, which was shipped despite the documented limit, is now refused.
