# KB190: the wait endpoint answered late with two standbys paused

**Found by** an independent test of the clients, stand-ins and connectors. `GET /v1/wait` answered 503 after up to 5.6 s, against 2.1 s with a stopped
agent.

**Cause.** `TokenWaiter` checked deadlines only between its blocking reads of the catalog.

**Fix.** The endpoint calls `pollTokens`, which a timer ends 300 ms after the timeout. `crosscut wait` still makes one whole attempt.

**Test.** `TokenWaiterTimeoutTest`. Its first version measured over 1.5 s for a timeout of 100 ms without the fix. It now asserts no duration.

**Rerun.** At most 2.3 s in 20 requests.

**Cost.** One timer for each request.
