# KB2422: the agents of an overloaded bucket keep replacing each other

**Found by** the [load test on separate machines](real-services-on-hosts.md), in one run of 7efb98bc. The bug is open, and was not repeated.

**How it showed.** The load rose to 1,000 uploads a second on each of four buckets, within 30 s of a cold start. Each source had a candidate. The two agents of two buckets then replaced each
other 11 times, "because the standbys have waited" 8 to 109 s for one delta. That delta was still missing 47 s after the load had ended. The agents of the shards did the same 11 times.
No cut was saved, and status reported the true age.

**Cause.** Not established. The closures were [behind](kb2421-closure-falls-behind.md), and the buckets' agents received only 4 MB/s of the 84 MB/s of uploads. From reading: the closure and the
shipping share the source thread, so a large delta can take longer than the candidate's timeout, and a takeover discards the downloads. A successor meets the same delay, which should excuse the writer.

**Test.** None.
