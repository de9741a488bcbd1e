# A throttling S3 server stopped the cuts (KB1408)

**Found by** an independent tester of 8636c883. With `MINIO_API_REQUESTS_MAX=8` and a backlog of 400 objects, no cut was saved again. A restore into that server failed too.

**Cause.** A 429 counted as a refusal. It cancelled the other 15 or 31 concurrent requests, and the next attempt sent the same burst.

**Fix.** `Endpoints` repeats a throttled request after a random backoff, so its step keeps its progress. `RequestLimiter` halves the endpoint's concurrency at each such reply, and raises it slowly, which leaves
capacity to production. The request fails, as an outage does, only if the endpoint has served nothing for `request_timeout_s`. A 503 without the code `SlowDown` counts only if there is no other endpoint.

**Cost.** None until the first throttled reply. **Test.** `ThrottlingTest`.
