# KB146: a replica group that was added again was ignored

**Found by** an independent test of topology changes.

**Symptom.** Waits answered 503 and followers froze once a removed group's number returned with other node names.

**Cause.** `CatalogClient` and `GroupRouter` kept their first connections for each group number.

**Fix.** An edit replaces a group whose names differ, and connections are kept for each list of nodes.

**Test.** `ReaddedGroupTest`. It was an expected failure before the fix.

**Cost.** The connections to a removed group are retried until the process restarts, as before.
