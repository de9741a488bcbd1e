# One record or group made a Kafka cut restore wrongly, or not at all (KB1702, KB1703, KB1705)

**Found by** an independent tester of 8636c883. Brokers accept each of these. The fixes are in the restore, so they apply to stored cuts.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| KB1702 | A timestamp before 1970 ended every restore with a stack trace | The client library's batch builder refuses it | `BatchBuilder` encodes it as a difference from a base of 0. The builder's unchecked method was no way out, because it makes the first record's timestamp the base |
| None; found by reading | A header name that is not UTF-8 would be restored with replacement characters | The load decoded each record | It copies the encoded key, value and headers |
| KB1703 | A group with the empty id failed every restore | Brokers refuse to describe that group | The check for members lists the groups |
| KB1705 | A group that had committed -1 got the offset 0, and received every record again | The offset was clamped to the log's start | A negative offset is not restored. Consumers treat it as none |

**Test.** `RestoredContentTest`.

## Generated round trips

`RoundTripFuzzTest` generates keys, values, headers, timestamps, compressions, interleaved transactions, deleted prefixes, seedings and group offsets, and compares the copy through the official clients. A broker refuses a batch
that exceeds its segment size, so a load now sets `segment.bytes` too. The seeds 1,000 to 1,149 and 2,000 to 3,001 agreed. The test generates no negative timestamps, and no history that production has already compacted.
