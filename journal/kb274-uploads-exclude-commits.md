# KB274: uploads excluded their own commits

**Found by** an independent test of the clients, in two of five runs: 384 uploads, a server with 256 connections, and a restart. About 256 uploads ended as `UNAVAILABLE`.

**Cause.** An upload keeps its own connection until its commit is answered on the shared one, which the full server refused.

**Fix.** If the shared session has no connection after 2 s, the upload closes its own. The commit then succeeds or answers `UPLOAD_LOST`, and the upload starts again.

**Test.** `ResendTest.uploadReleasesTheLastConnectionForItsCommit`, which fails without the fix.

**Cost.** Such an upload is sent twice.
