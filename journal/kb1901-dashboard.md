# KB1901 to KB1903: the dashboard misleads

**Found by** an independent tester of 8636c883, without scripts.

| Id | Cause | Fix | Test in `dashboard.test.js` |
|---|---|---|---|
| KB1902: a cut's age decreases by up to 7 s | The page added the time since its request to an age that already included the standby's wait for its peers | `status.json` has `wait_ms`, which ends at the instant of the age's computation, so the sum stays an upper bound. The age can still decrease by the browser's round trip | `does not add the standby's wait to the age again` |
| KB1903: a killed stand-in or spare stays green; holds after the third need a mouse | The panels read only `nodes`, which has neither. The holds were in a tooltip | The panels show `failed_processes`. All holds and gaps are text, in a box that scrolls | `shows a failed service and spare in the panels`, `lists every hold as text` |

**KB1901 stays open.** If one standby was paused and its peers have restarted since, its history shows that pause as an outage. It cannot tell that from a pause of all three, which is one.
Two fixes were considered and not built. Marking a node's paused seconds as unknown would hide the real outage, although the chart promises to miss no spike. Copying histories between standbys is a new protocol.
The error is on the safe side: each value is an upper bound.
