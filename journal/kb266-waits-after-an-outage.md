# KB266: waits did not recover after an outage

**Found by** an independent test of the clients. At 500 waits a second, an agent was paused for 20 s. Afterwards none of 15,000 waits was confirmed, while status was `healthy`.

**Cause.** A wait endpoint sent the proofs of all open waits at every cut, without a limit. The standbys' queue then held more than a second of work, so every answer followed its timeout.

**Fix.** `EvaluationQueue` allows one evaluation for each wait and about 1,024 proofs at a time, newest first. A query's proofs are sorted, so a standby reads each index once.
The same load then had 15,004 confirmations in its last 30 s, at a load average of 200.

**Tests.** `EvaluationQueueTest` fails without the limit, and `WaitBacklogTest` with the former `TokenWaiter`.

**Cost.** One thread for each endpoint. While a replica group does not answer, over 1,024 of its proofs delay other waits.
